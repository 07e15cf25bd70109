# A file whose records all start with # was read as empty

Date: 2027-01-09. Status: fixed.

**Found** as a limit of [an earlier fix](hash-ids-vanish-from-csv-and-sets-of-seeds.md), and reproduced on real processes. `dedup` skipped `#1;one` and `#2;two` in a file not named `*.csv` without a word.

**Cause.** Only lines that are no comments chose the separator. Without one, no comment had a record's fields.

**Fix.** If a job's records start with nothing but comments, those that begin as `#1;` does choose it. They are then refused until `--comment` says what they are. Edges already had a note.

**Test.** `ExportedFilesTest.recordsThatAllStartWithTheCommentSignAreNotSkipped`, seen to fail without the fix.

**Cost.** A file that holds only a comment such as `#made,today` needs `--comment '#'`.
