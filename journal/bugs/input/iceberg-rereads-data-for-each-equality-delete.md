# Data was read again for each file of equality deletes

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of large inputs. 300 such files took 70 s, and one with the same keys 4.3 s.

**Cause.** The split was searched inside the loop over those files.

**Fix.** Keys are collected by their columns, and the split is searched at the end, or once there are 262,144 of them.

**Test.** `DeletedRowsTest.dataIsSearchedOnceForAllFilesOfEqualities`, seen to fail without the fix.

**Cost.** A thread holds up to that many more keys. Each split still reads all its files of deletes.
