# The frontier

**Root cause.** A lease has two clocks, the gateway's and the table's, and a command can be delayed or repeated between them. Most entries are a command that acted later than its sender meant, or one slow client that held up the others.

[The index](../../INDEX.md) lists the entries of this folder.
