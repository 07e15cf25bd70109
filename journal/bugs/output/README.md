# Output

**Root cause.** A commit that was half done had to decide which files were its own, and their names did not say. Other entries are files of the user that a job took for its own.

[The index](../../INDEX.md) lists the entries of this folder.
