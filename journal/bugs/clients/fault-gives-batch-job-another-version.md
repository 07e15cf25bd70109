# A batch job with `LATEST` mixed two versions

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** After a fault or a resume, later rounds read a newer version than earlier ones.

**Cause.** Each epoch pinned the latest version anew.

**Fix.** Only a job that serves follows the table. Any other keeps the version that it first opened.

**Test.** `PinnedVersionsTest`, seen to fail without the fix.

**Cost.** None.
