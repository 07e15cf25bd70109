# What is known of a copy

Date: 2027-01-09. Status: standing. The rule is now in `Safety`, and [the loss in the last section is fixed](one-verdict.md).

**The problem.** Notice, drains and rollbacks each had their own meaning of "safe" and "lost". Independent checks lost a table with each.

**The rule.** A copy is present, absent or unknown (`CopyCount.Presence`). It is present only if its holder's process wrote or verified it, so a namesake with an empty disk does not count.
A worker is released only for copies that are present, on a worker that stays or in a store that has been listed since the notice. A version is given up only if all copies are absent.

These were decided by argument.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Too few workers stay for three copies | Release once each of them has one | Waiting for replacements would cost 25 s for each worker in a rolling restart of three |
| Nobody stays | The holders wait out their grace, and exit with 3 | Staying longer: the scheduler kills them anyway, and nothing is logged |
| No leader answers | A worker with saved files exits with 3 | 0 would be a guess |
| The first copy to safety | A new file, which two leavers write from their own disks | Adding a holder to the old file breaks the rule that every attempt writes a new name. One holder alone would lower the copies if the leavers come back |

## One of three workers is cut off

`cut-off-worker-then-two-lost-disks-lose-updates` is still open. After 10 s of silence the other two acknowledge updates on two disks, and losing both loses those.
The leader cannot tell that worker from a machine that is dead for good. So any rule either acknowledges on two disks after some time, or lets one dead machine of three stop the job until somebody acts. A longer wait only moves the case's clock.
[The rule that waits was tried](one-dead-machine-of-three.md). A fourth worker or a `--store` avoids the loss.
