# State of earlier builds

**Root cause.** Stored records could not gain fields, and a serving job's state depended on outside files being parsed in the same way for ever. So the code guessed which build had written a record, and kept each build's rules.

[The index](../../INDEX.md) lists the entries of this folder.
