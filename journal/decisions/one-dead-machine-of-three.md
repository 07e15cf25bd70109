# Three machines cannot both go on without one and survive the other two

Date: 2027-01-09. Status: standing.

The loss after a worker is cut off [has since been fixed](one-verdict.md): updates wait if no third disk exists. [A controller's disk](controller-as-third-disk.md) can now be that disk.

**The problem.** Three known bugs begin with one of three machines away, and end with the loss of both other disks. So far they had only been argued about. Four things are asked of a fix:

1. What is acknowledged survives any two lost disks.
2. No stale answer is given.
3. One dead machine of three does not stop the cluster until an operator acts.
4. After a loss of power and of two controllers' disks, three that were all up go on by themselves.

Each rule below was built in a copy of the code, and run in the simulator with `ControllerDisksTest`. None was kept.

| Bug | Rule | Result |
|---|---|---|
| `two-lost-disks-with-a-controller-down-lose-updates` | No write is done on two controllers' disks | Breaks 3. `savingGoesOnWhateverHappensToWorkersWhileAMinorityOfControllersIsDown` fails on 10 of 10 seeds with three controllers |
| `cut-off-worker-then-two-lost-disks-lose-updates` | `Membership` never lowers the number of copies | Breaks 3. After one of three workers lost power, an update went unanswered for 300 s |
| `olderRecordsAreNotServedIfOnlyAnUnknownWorkerKnowsBetter` | A majority with new disks always waits for an operator, unless [leases](write-leases.md) prove that nothing is missing | Ends the stale answer, and would replace the list of known workers. Breaks 4: `threeControllersThatAreAllUpSurviveAnyTwoDisks` fails on 20 of 20 seeds |
| The same | A write on two disks waits until a worker that is already in the records has saved the mark | The doomed write is no longer acknowledged. Breaks 3 if the dead machine had the only worker, even once another has joined. The test of saving fails on 6 of 10 seeds |

## Why no other rule can do it

**The two losses.** Take three machines with one disk each, and no `--store`. One dies. By 3, an update is acknowledged in the end. Only two disks can have it then, and their loss breaks 1.
That holds for any protocol, the witness of 0.1.0 included. A longer wait only moves the moment.

Where controllers and workers have disks of their own, as in the two cases, a third disk exists, but it is of the other kind. Records on a worker are [the witness](five-voters.md) again.
A worker's files on a controller would need disks there as large as the workers'; that was not built. Five controllers and a fourth worker give a third disk of the right kind.

**The stale answer.** In one history a machine with a controller and the only worker dies. A new worker joins, and by 3 a write is acknowledged. Power fails, and the other two controllers' disks are lost.
In another, power fails at the first moment, with the same disks lost. Start all but the new worker: every disk that is up is the same in both. By 4 the leader answers in the second history, and so breaks 2 in the first.
With three workers on three machines the last rule above would meet 1 to 4 as worded, but would stop a cluster on spot machines whose workers are all replaced while a controller is down.

## When the loss is silent

A lost worker's file never is: the records name it, and the job fails with that cause. Lost records stop the leader, or make it wait, except in [two cases](known-disks.md#what-no-rule-can-fix). Even then it stops once any worker that saw them returns.
