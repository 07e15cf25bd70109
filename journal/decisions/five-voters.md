# Five voters in place of the witness

Date: 2027-01-08. Status: standing.

**The problem.** What is saved must survive any two lost disks, and ZooKeeper on three members commits on two. So
[a worker stood in](../bugs/controller-disks/two-lost-controller-disks.md) for a controller that was behind. That was log shipping with a changing membership, in about 1,700 lines and with no model.
It was behind [some thirty bugs](../bugs/controller-disks/README.md), the one known loss of acknowledged data, and most of the known ways to stop saving.

| Option | Why not, or why |
|---|---|
| Keep the witness, and model it | The loss cannot be closed: two disks that are rolled back look like a loss of power. Its code is last in 05501d78 |
| Three controllers, and wait for all three | One dead controller would stop the cluster |
| Require five | A released cluster of three must go on working |
| **Five by majority. Three write to all that are up, and say what they survive** | Chosen. ZooKeeper alone keeps the promise. It narrows for three, while one is down |

## The vote guard for five

A restarted member of five may rejoin a majority that serves without it. It may have promised to follow a candidate that is now silent, and have forgotten that. The old rule waited 6 s, longer than a
candidacy lasts. A candidate that is paused outlasts any wait. `five.pml` has no time, and found both two leaders of one epoch and a lost write, with a single crash (`LATE_PROMISES`).

| Option | Why not, or why |
|---|---|
| Wait for all four others, always | One dead member would keep every restarted one out |
| Check the history of every member that joins late | On paper: two members that forget in turn still defeat it |
| Ask the promisers again, and compare incarnations | Safe on paper, but it needs a second round inside ZooKeeper's election |
| **Count promises only on connections that were open when the epoch was picked** | Chosen: `Candidacy`. Those members have left the old leader, so no majority serves without them. It needs no message |

The wait is gone, so a member of five also rejoins 6 s sooner while another is down. The price is one failed candidacy, of 5 s, if one of the first two followers dies between connecting and promising.

| Spin, with two epochs and one write | States | Result |
|---|--:|---|
| One crash, answers collected one by one | 79.0M | Holds. It was run again after the last edits of the model |
| Two crashes, answers collected at one instant and used at any later time | 12.2M | Holds |
| Two crashes, one by one | Over 35M | Abandoned. One crash multiplies 96,000 states by 800 |
| Five planted bugs and two goals | 2.4M at most | Each is found |

Writing the model also showed that an answer which was on its way while a member's server restarted counted as fresh. It is now dropped.

## Three controllers

A write waits for every member that has acknowledged one lately, as with Kafka's in-sync replicas (`Acknowledgements`). ZooKeeper drops a silent follower after 2 s, so a pause stalls one write for that long.
A jar waits in the same way, and `status` reports the least of the records' and the jars' copies.

A survivor cannot know that the other two went on without it. The first plan was to rely on the workers' high-water marks. Those lag by a second, and in 19 of 30 simulated runs the cluster then did not stop.

| Option | Why not, or why |
|---|---|
| Stop whenever two disks are new | Three that were all up must go on by themselves. It also misses disks that were rolled back |
| Have workers save a mark for each write | That is most of a witness's cost |
| **Have workers save one mark whenever a controller falls behind** | Chosen: `RollbackMarks`. One more write and one round trip for each such event |

The first version asked any five workers, and so made a new leader of a large cluster open connections. `HeartbeatRelaysTest` caught it.

## Growing

ZooKeeper's own reconfiguration was not tried: the guard's rules depend on the size, and the list would live in two places. Editing the file and restarting in turn is unsafe, since two of the old three and three of the new five are
both majorities. So a member hears only members of its own size, and five elect nobody until all five have changed over. Running controllers do that by themselves once all five answer (`Growth`).

The first version changed over in one step, and an independent check lost acknowledged updates with it. One member left 40 ms before the others, who took it for down and
acknowledged writes on two disks; those two were then erased. So there are now two steps. No member leaves until all have stopped counting a write on two disks as done.

## The upgrade

`WitnessRecords` asks the workers once, and adopts a later copy. `WitnessJars` fetches jars from the metadata and from workers, and deletes the old copies once three controllers have everything.
`WitnessUpgradeIT` opens a cluster that 05501d78 left with a controller down, with and without the other two disks. A term's number is now the greater of ZooKeeper's count and the lineage's last plus one, so the roster's offset is not needed.

## What an update costs

`bench/controllers/run`, in turn, with three workers and every process on the same four cores and one disk of a busy machine. Each cell has all three runs. The counts were right in all.

| | 05501d78, three | Three | Five |
|---|--:|--:|--:|
| Median update, ms | 25.5, 21.5, 21.6 | 20.9, 30.1, 23.5 | 26.9, 21.6, 20.8 |
| 99th percentile, ms | 57, 49, 48 | 55, 75, 55 | 82, 58, 50 |
| Updates a second from 32 clients | 1,045, 1,098, 1,053 | 681, 1,120, 818 | 821, 1,192, 1,060 |
| First update after a standby is paused, ms | 240, 290, 233 | 2,032, 2,051, 2,012 | 40, 33, 28 |
| Median while it is paused, ms | 26.5, 23.7, 24.4 | 28.2, 18.7, 22.5 | 24.5, 20.4, 20.9 |
| First update after the leader is killed, s | 1.3, 1.4, 1.3 | 1.3, 1.3, 1.5 | 1.4, 1.9, 1.6 |

The medians do not differ beyond the noise. Three were slower under 32 clients in two runs of three, which this machine cannot tell from noise. A paused standby costs three 2 s once, and five nothing.
Five fail over about 0.3 s later here. The first run of 05501d78 and the last two of five were repeated after the others, since their output had been lost.

## Evidence

- `ControllerDisksTest`, `ControllersIT`, `EmbeddedEnsembleIT` and `CandidacyTest`. The tests of the marks, of term numbers and of `Candidacy` fail without their code.
- The simulator draws one, three or five controllers, and two of five lose their disks. 1,300 seeds passed. Its ensemble is a stand-in, so it checks the leader and the jars, and not the guard.
- `ensemble/soak` lost none of 6,108 writes on five members, and none of 3,552 on three. The same two seeds had first ended with no write for a minute, while the simulator, Spin and other cases shared their four cores.
  Members then took 30 s to start. Five never formed in the minute, and of three one was paused while another was still starting, which is a wait that the manual describes.
- Cases whose set-up is now five controllers: `backup-copied-over-controllers-undoes-update`, `drained-worker-is-awaited-after-two-lost-disks`, `added-worker-is-not-awaited` and
  `controllers-start-before-workers-after-two-lost-disks` (once `unlisted-witness-is-never-asked-again`). They also replace `reused-address-stands-in-for-witness`, `drained-worker-was-the-only-link`,
  `drained-full-disk-becomes-a-link` and `replacement-with-old-name-is-not-awaited`. `two-lost-controller-disks-undo-update` and `two-lost-controller-disks-stop-cluster` hold unchanged.

## What is left

[Known disks](known-disks.md) and [constraints for five](constraints-of-five.md) have since dealt with several of these.

- Three controllers of which one is behind do not notice the loss of the other two if every worker that has the mark is lost or away as well. Nothing that the leader can reach then knows of the writes.
- After a loss beyond the promise, a controller that has run on the older records has a history of its own, and may win an election against the good disks when they are put back.
  An independent check lost both good logs in that way. The manual now says to empty that controller first. A leader could instead write nothing until it has checked the workers' marks; that was not built.
- Five have no quorum constraint. With two down, a third that restarts waits for both. After all were down, all five must answer.
- The model has no third epoch, and does not cover growing. It takes catching up to copy the leader's whole log, with what is not yet committed.
- The upgrade takes any worker with a witness's name for that witness. 05501d78 also compared the worker's disk.
- A cluster on YARN cannot grow, and the Slurm script still has one controller for its one job.
