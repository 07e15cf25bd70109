# An old jar that threw an Error stranded its backup of format 5

Date: 2027-01-06. Status: fixed.

**Who found it.** A tester of [the fix that caused it](old-backup-is-not-checked-against-a-new-jar.md), before it was released.

**How it showed.** `restore --jar` failed with every new jar, if the old jar's `declare` threw a `ServiceConfigurationError` or an `AssertionError` (`old-jar-that-throws-an-error-strands-backup`). The backup stayed as it was.

**The cause.** Only unchecked exceptions and errors of linking counted as a jar that no longer runs.

**The fix.** Whatever it throws counts. That first left out its class's static initialiser, as another tester showed (`old-jar-whose-static-initialiser-throws-an-error`).

**The tests.** The two in `ServingStateTest` whose names end in `OldJarThrowsAnError`.

**An old jar that exits.** If the old `declare` called `System.exit`, the restore still failed. The driver now tells the leader before it runs that jar. If it then exits, the next driver leaves the jar alone, as one that no longer runs. [What it had declared](old-jar-that-exits-late-lets-tables-swap.md) still counts.
After a kill or a first crash the check is repeated, since skipping it could give tables each other's data. That costs one more start of a driver. The tests are `backupOfFormat5IsRestoredThoughItsOldJarExits` and `jarWithTablesInAnotherOrderIsRefusedThoughTheDriverIsKilledInTheOldJar`.
