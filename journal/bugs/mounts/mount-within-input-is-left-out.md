# A leader that lacked a mount within an input left those files out

Date: 2027-01-06. Status: fixed.

**Who found it.** A developer, by reading the code.

**How it showed.** The input was `days/*/words`, and the leader had not mounted `days/2`. The job counted only `days/1`, and exited with 0 (`mount-within-input-is-left-out`). A plain directory with a mount below it did the same. If the job had loaded under another leader, it failed for changed input.

**The cause.** The driver lists the input for all workers. It asked them about a mount only if it found nothing at all.

**The fix.** Before the first load, and after a load that has failed, the driver asks the workers about every empty directory that the input has or its glob searches. If one finds files there, the job waits.
A mount that no machine has still looks like an empty directory. To have that refused, give each mount a glob of its own, such as `days/2/*`.

Testers then found that [markers](marker-hides-missing-mount-within-input.md) and [links](link-into-missing-mount-is-left-out.md) got past this, so it now asks about more.

**The test.** In `JobFateTest`, `leaderThatLacksAMountWithinTheInputLeavesNothingOut` and `newLeaderThatLacksAMountWithinTheInputWaitsForIt`.

**The cost.** An input on a mounted file system is listed once more, and every worker looks into its empty directories. The message that asks them has changed.
