# A backup that was paused in its commit destroyed a later backup

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of [the first fix](paused-backup-replaces-a-later-backup.md). The operator deleted the directory of a paused `backup`, and made another there. The first woke, deleted that one's data, wrote its own manifest and exited with 0. Neither could be restored.

**Cause.** It looked for its `_STARTED` once, and a pause could fall between that look and the commit.

**Fix.** The manifest is staged in the backup's own data directory before a second look, and moved from there. Deleting the directory takes the staged manifest with it.

**Test.** The case of this name.
