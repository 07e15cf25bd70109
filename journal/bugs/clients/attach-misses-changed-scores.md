# `--attach` missed changed scores and tables

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** It exited with 0 after the files of `--start` or `--order-by-file`, or a published table that the job read, had been replaced.

**Cause.** The listing's summary left out whatever might be the output, and a finished job forgot the versions of its tables.

**Fix.** Only files that do lie in the output are left out. The versions are kept, and compared.

**Test.** `RetriesTest.attachNoticesThatEarlierResultsWhichTheJobReadHaveChanged`, seen to fail without the fix.

**Cost.** A step whose input table a later step has replaced needs `--rerun`.
