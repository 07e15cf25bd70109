# Records whose ids start with # vanished

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the clients. `dedup` and `graph load` skipped records such as `#1041` without a word.

**Cause.** Only the readers of edges doubted such a comment.

**Fix.** A comment that the job can parse as a record is refused until `--comment` says which it is. [CSV and sets of seeds](hash-ids-vanish-from-csv-and-sets-of-seeds.md) followed.

**Test.** `ExportedFilesTest.commentThatIsAlsoARecordNeedsAnOption`.

**Cost.** A record that is commented out without a space needs `--comment '#'`.
