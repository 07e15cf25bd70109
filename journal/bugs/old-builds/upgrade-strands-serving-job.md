# A jar that no longer linked stranded a serving job

Date: 2027-01-06. Status: fixed.

Found by the independent review of 13fc7636, in the case `upgrade-strands-serving-job`. A job and its backups keep the jar that it
started with. If that used a method which a later release removed, the job failed after the upgrade, and no command took a rebuilt
jar.

`restore` now takes `--jar`, and the job's error says to use it. So that other code cannot take one table's data for another's, a
job now records the outline of its declarations, and fails if a later epoch's tables or inputs differ from it, or its other
handles have changed places. Tables may be added at the end. `ServingStateTest.backupIsRestoredWithAnotherJarThatAddsATable` and
`tablesInAnotherOrderAreNotRestoredIntoEachOther` show these.

The outline is new in stored format 6, so nothing checks the tables of a jar that is given to an earlier backup. There is no other
cost. The data of stranded jobs was kept, and can now be restored.
