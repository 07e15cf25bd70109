# After an upgrade, a forgotten job's commit is left half done

Date: 2027-01-06. Status: closed.

**Found by** a tester of the fixes. A job of 33b22c0c or earlier had failed with some parts moved, and the cluster was upgraded. When the job was forgotten, its commit was not finished, and only the controller's log said so. The next job there said only that the directory is not empty.

**Cause.** Those builds recorded no checksums, so [nothing tells a moved part from an old one](../output/parts-known-only-by-name-and-length.md). Build a984cfef finished such a commit, at the risk of `_SUCCESS` beside a wrong part. That was the worse bug, so its fix stays. The next job could still give the advice that `resume` gives; that was not tried.

**Affected.** No data is lost: the staged files stay, and the output has no `_SUCCESS`.

**Closed.** Format 6 is now refused. For format 5 [no fix can exist](../../decisions/stored-formats.md#what-cannot-be-fixed), and a test shows that the files are kept.
