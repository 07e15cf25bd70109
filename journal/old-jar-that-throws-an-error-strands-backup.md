# An old jar that threw an Error stranded its backup of format 5

Date: 2027-01-06. Status: fixed, unless the old jar ends its process.

**Who found it.** A tester of [the fix that caused it](old-backup-is-not-checked-against-a-new-jar.md), before it was released.

**How it showed.** `restore --jar` failed with every new jar, if the old jar's `declare` threw a `ServiceConfigurationError` or an `AssertionError` (`old-jar-that-throws-an-error-strands-backup`). The backup stayed as it was.

**The cause.** Only unchecked exceptions and errors of linking counted as a jar that no longer runs.

**The fix.** Whatever it throws counts. That first left out its class's static initialiser, as another tester showed (`old-jar-whose-static-initialiser-throws-an-error`).

**The tests.** The two in `ServingStateTest` whose names end in `OldJarThrowsAnError`.

**What is left.** If the old `declare` calls `System.exit`, the restore still fails. That looks like a driver that was killed, and skipping the check after a kill could give tables each other's data.
Such a backup can be restored with build a984cfef, which can then be upgraded.
