# A part that was written after a caught disk error was kept

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the core, on 0.4.0. A bit flipped in a spilled table's file. The kernel caught every exception of a record, skipped 40 keys and returned. The job recovered, and ended with those lines missing.

**Cause.** A failed local file, and a value that a merge had refused, were looked for at the end of the step. By then the task had its commit marker, which the next epoch trusts.

**Fix.** Each run of a kernel, a borrowed one too, looks for both before its files count.

**Test.** The case of this name.

**Cost.** None measured: a few reads of fields for each partition. **Affected:** the output of a kernel that catches exceptions, on a worker whose temporary files were damaged or whose disk was full.
