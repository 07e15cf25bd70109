# A stalled restore of a table replaced a later version

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of the operator's tools.

**How it showed.** `restore --overwrite` published a table, and stalled before it heard so. A job published the next version, and the leader restarted. The command woke, published the backup again, and exited with 0. The job's result was lost (`stalled-restore-publishes-again-over-later-table`).

**The cause.** A leader recognised a finished restore only while its table was the latest version.

**The fix.** The write that publishes the table also records the restore's id. The last 1,000 are kept, as for jobs.

**The test.** `ServingStateTest.restoreOfATableThatIsAskedForAgainReplacesNoLaterVersion`.

**The cost.** Stored format 8 has a new entry, `restored-tables`.
