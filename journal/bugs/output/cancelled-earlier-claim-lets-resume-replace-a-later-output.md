# A resumed commit replaced a later output once an earlier claim had been cancelled

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the fixes of commits. Monday's job failed and kept its claim, and Tuesday's failed in its commit. Wednesday's output was copied there with an empty `_SUCCESS`, and Monday's job was cancelled. `resume` then put Tuesday's output in its place.

**Cause.** A claim that had gone was taken for one that might have moved files, so only `_SUCCESS` was compared. An empty file on S3 always has the same version.

**Fix.** A commit removes the marker before it moves anything. So changed files beside a marker that names no earlier claim are somebody else's, and the commit is given up.

**Test.** The case of this name, which showed the bug twice before the fix. CI runs it.
