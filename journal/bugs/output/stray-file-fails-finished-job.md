# A stray file failed a job at its end

Date: 2027-01-06. Status: fixed.

**Found** by the independent review of 13fc7636, in `stray-file-fails-finished-job`.

**Cause.** Without `--overwrite`, the commit required an empty directory, as admission does.

**Fix.** With or without it, only a file that is named like output is in the way.

**Test.** `OutputDirectoryTest.aStrayFileFailsNoJobWithoutOverwrite`.

**Cost.** None.

**Affected.** No results or data.
