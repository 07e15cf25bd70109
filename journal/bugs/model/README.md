# The programming model and the bundled jobs

**Root cause.** These have no single cause. Most are state that outlived a call, or a value that did not survive its encoding, so that a run with a recovery differed from one without.

[The index](../../INDEX.md) lists the entries of this folder.
