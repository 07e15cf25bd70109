# On S3, `logs/` read an object `logs` in place of the directory

Date: 2027-01-06. Status: fixed.

**Who found it.** A tester of the connectors.

**How it showed.** The bucket had `logs/day1`, `logs/day2` and `logs`. With `--input s3://bucket/logs/` the job read only the last, and exited with 0.

**The cause.** A location loses its final slash, unless it is a glob.

**The fix.** A new job is refused if it names such a pair with a slash, and the error says to write `logs/*`. Keeping the slash would change the locations that jobs have recorded, and those that readers add names to.

**The test.** `S3FilesTest.finalSlashIsRefusedOnlyWhereAnObjectHidesTheDirectory`, and CI runs the case `s3-final-slash-reads-object-beside-directory`.

**The cost.** Up to three more requests when a job is submitted.
