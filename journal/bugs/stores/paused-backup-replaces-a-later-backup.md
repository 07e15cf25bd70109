# A paused backup replaced a later one

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of the operator's tools.

**How it showed.** On S3, a paused command's directory was deleted and the backup repeated. The first command woke, deleted the second's data, and left its own older state.

**The cause.** The commit never checked that it still had its claim.

**The fix.** It looks for its `_STARTED` first, and otherwise removes its own data and fails. A pause between that look and the last few requests can still do the same, since those are not conditional.

**The test.** `PausedBackupTest`, seen to fail without the fix.

**The cost.** One request.
