# A paused backup replaced a later one

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of the operator's tools.

**How it showed.** On S3, a paused command's directory was deleted and the backup repeated. The first command woke, deleted the second's data, and left its own older state.

**The cause.** The commit never checked that it still had its claim.

**The fix.** It looks for its `_STARTED` first, and otherwise removes its own data and fails. An independent check showed that a pause just after that look did the same. So the manifest is now staged in the data directory before a second look, and moved from there.

**The test.** `PausedBackupTest`, seen to fail without the fix.

**The cost.** One request.
