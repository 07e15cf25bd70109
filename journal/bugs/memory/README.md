# Memory

**Root cause.** Estimates left out a structure that grows with the input, and workers lent memory by resident size, which cannot tell garbage from data.

[The index](../../INDEX.md) lists the entries of this folder.
