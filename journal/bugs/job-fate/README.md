# Whether a job goes on

**Root cause.** The leader inferred the kind of a failure from the text of its message, and kept several counters of attempts and several lists of excluded workers. A job then failed when it should have waited, or waited when it should have moved.

[The index](../../INDEX.md) lists the entries of this folder.
