# A restored jar with another partitioner hid saved keys

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester.

**How it showed.** A served table had `Partitioner.range(0, 1000)`, and the jar of `restore --jar` had `range(0, 2000)`. Acknowledged keys then read as absent, and their sums began again from 0.

**The cause.** A partitioner is code, so a job's outline says nothing about it. Each segment went back into its old partition, and reads looked in another.

**The fix.** When a job is restored, resumed or inherited by a leader, workers ask its code where each saved key belongs. If one is elsewhere, the job fails before it answers or saves anything. That also covers the placement of an object table.
Every key is checked, since a small change to a range moves only a few. Later recoveries under the same leader run the same code, and skip the check.

**Considered.** Recording what the partitioner says about some fixed keys. `restore` itself could then refuse the jar, but it would miss small changes, and earlier backups have no such record.

**The tests.** `ServingStateTest.restoredJobFailsIfItsJarPlacesAnySavedKeyElsewhere`, and the case of this entry's name.

**The cost.** Those restores make one more pass over the keys of tables that have a partitioner; not measured. Tables on an input's keys are left out. Nothing stored changes.

**Affected.** Jobs that were restored with such a jar, by any earlier build. They now fail at their next recovery. Restore the backup again with the old partitioner.
A tester found that such a job, if it has taken updates since, has keys under both partitioners, so that no jar can serve it. Read those updates out before the upgrade, or back the job up and restore it with the earlier build. Letting it go on would keep giving wrong answers.

**What cannot be checked.** Whether a new codec or merge means the same as the old one. [The reference](../../../docs/reference/saved-data.md#backups) now says so.
