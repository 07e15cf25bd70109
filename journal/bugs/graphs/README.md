# Kept graphs and their columns

**Root cause.** A result depended on how its graph came about, or a rule had a second copy that differed from the first.

[The index](../../INDEX.md) lists the entries of this folder.
