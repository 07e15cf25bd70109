# A service read a version that had long been replaced

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the records. A service followed a table, and had answered from version 1. Versions 2 and 3 were published. While a rollback waited for a stalled store, a new call was answered from version 1.

**Cause.** A followed table never counted as outdated while any followed name had a change that the store lacked. The round ran on whatever the last call had opened.

**Fix.** A job keeps its version only if the store has got no change of that name since it was opened. Otherwise it opens the table again, which waits for the store. Opening the store's last version instead would need that version to be kept and described, for a wait that only a job which was idle meets.

**Test.** `StoredRecordsTest.followerReadsNoVersionThatTheStoreHasReplaced`, which fails without the fix, and the case of this name.
