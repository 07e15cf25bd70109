# A simulator that runs the real engine

Date: 2027-01-04. Status: standing.

**The problem.** The protocols' bugs sit in windows of microseconds: a leader that dies between a
write and its tidying, a worker that wakes in the middle of a checkpoint file. Real processes give a few faults
a minute and never the same one twice.

    simulation/simulate 1 100000        # seeds, on every core
    simulation/simulate --trace 1708    # one seed's faults and events; --messages adds every frame
    simulation/simulate --workers 1000

One seed picks a cluster (1 to 11 workers, 1 or 3 controllers, relays, tree, windows), the speeds of
its parts, up to three jobs, up to 30 faults of 32 kinds, and every race. ZooKeeper, Netty, TLS and the
real file systems are not in it: `Ensemble` and `Socket` do the worst that their ports' contracts allow.
Tasks give way only where they wait, compute or use a file, so it finds no data races.

## Choices

| Question | Chosen | Why |
|---|---|---|
| Tasks that block | The JDK's internal continuations where exported, otherwise virtual threads that take turns | The test kit then needs no JVM flag. The two were not timed against each other |
| When faults strike | After a random count of tasks, files or record writes, often on the machine that set them off | A job takes a second and a timeout three, so faults at random times would mostly hit an idle cluster |
| How promise 3 is checked | Against the disks, at the instant of each write to the metadata store | A record before the fsync shows at once, without waiting for a power cut in that window |
| How promise 5 is checked | The n-th update adds 1 to the n-th octal digit | A value names the updates in it, so no search over orders is needed |
| Planted bugs | A patched copy of one source file, compiled into a class loader of its own | No switches in the engine. A patch that no longer applies fails the test |

Running continuations inside `computeIfAbsent`, that is under a monitor, crashed the JVM with a
segmentation fault on the first run.

## What it found

No seed ever gave a wrong answer, a stale read or a lost update. I had expected several. It found:

| Seen | Cause | Fixed in |
|---|---|---|
| A watcher was told that its running job did not exist | A deposed leader answered from its old state. Final replies now wait for a fenced write | `ca1c210` |
| Checkpoint files stayed in shared storage for good | The leader died between recording the end and tidying; later, the store was down just then | `4bf4521`, `0cb521d` |
| A serving job retried one restore for ever | The only good copy lay beyond a path that never healed. Another worker now fetches it | `fe8fc0c` |
| A pause of everyone evicted a worker | The median counted workers with no partitions, and one stretched round counted as time lost | `4a43531` |
| A resumed job failed, twice in 100,000 seeds | A deposed leader's late removal took its staging directory. I had seen the risk and left it | `628fd10` |
| A watcher was shown an earlier job's events | The same name, and a deposed leader | `628fd10` |

Following those up by reading, with no seed to show for them: a late removal by a deposed leader could
take a resumed job's checkpoints (`4bf4521`) or a later job's staging directory, and it could call a job
done because an earlier one of that name was (`0cb521d`). One was left: a leader paused just before it
repairs a missing `_SUCCESS`, and waking in the middle of a later job's publication to the same
directory, would write that file early. [That has since been cured](output-commit.md).

**Mistakes of the simulator's own.** Its client never gave up on a silent connection; its clients did not
retry once a failed job was resumed; it took a checkpoint file that was
corrupted before its commit for intact; and it drained workers that a job's `--min-workers` still needed.
The runs that check that pauses evict nobody also had random slow kernels, and 2 of some 15,000 made a
real straggler. I first blamed remote reads, which counted as computing, and changed that; they were 23 of
that worker's 747 ms. Those runs now have steady kernels and equal workers, with the same pauses, and a
planted bug shows that the check still bites. A review found that this left workers of several task threads, and
uneven kernels, unchecked under pauses. As many runs again now have both, and there only a move at a
barrier is allowed (`NobodyIsGivenUp`).

**Passing is not reaching.** Line coverage of 2,000 passing seeds showed that none had ever filled a batch
or waited for credit, although the windows were as small as one byte. One witness job in 25 now sends
vectors of up to 56 KB. The test also requires 20 rare situations, and every kind of fault, to occur.

## Results

- **Seeds 1 to 100,000 pass** at `4ddcbf6`: 481,478 faults, 171,176 recoveries and 768,786 acknowledged updates,
  in 232 s on 16 shared cores. The run before it had 7 failures, which are all above. A change to the
  engine changes what a seed does, so an old seed is no regression test.
- **Seeds 200,001 to 300,000 pass** at `88485f3`. Their first run had one failure,
  seed 276170, which was the simulator's: a deposed leader repeated a move that moved nothing, and that was reported to
  the invariants as a new `_SUCCESS`. Only real moves are reported now; an independent review accepted the change.
- **14 planted bugs** are each caught by the invariant that they name, the slowest at seed 110.
- **1,000 workers**, the ledger, one silent death: exact, with one recovery. No worker had more than 112
  connections, and a round with its checkpoint cost the controller 5 messages. But the controller had
  1,001 connections, until heartbeats were given [heartbeat relays](heartbeat-relays.md).
- **Fuzzing**, a minute each, found nothing: 2.5M frames, 0.8M recorded values, 0.8M segments.

## Later seeds

Four seeds failed during and after the work for large clusters. 5396 showed an older bug: after a pause, an acknowledgement
went down a closed connection. 108108 was the invariant's own fault: it blamed the engine for a stripe
that a disk corrupted before its commit. Its replacement was checked independently. In 328837 a worker under a new name brought a
mark of the present term, and the leader halted as if its record had been erased; a term's marks now carry a token. In 441972 the store
went down just after `_SUCCESS` was written, and a finished job failed over its staging directory.

Two seeds of the backup range failed through the simulator's own fault. In 6009420971 the shared store lost power under a client that survived, dropped
its file, and still acknowledged the commit; it now fails that writer. In 6010530941 a restored copy was counted as a submitted job that had started, so a dead
worker was not replaced although a job still needed it for `--min-workers`.

At 2175ee3c, 19,999 of 20,000 fresh seeds passed, across all seven ranges. **Seed 11642083 was a mistake of the checker.** Its message trace shows that a fault corrupted the only copy of a
checkpoint file in shared storage, and that the serving job recorded its failure at 7.690 s, as documented. The simulated operator, who knew that the file was destroyed,
had its cancel recorded at 7.750 s, and heard of the failure at 7.752 s. The cancel had erased the checkpoint, so `SavedMeansDurable` no longer excused the failure.
It now remembers whether a checkpoint was destroyed when its job ended. With that change alone, the same run passes.

## Two invariants that were wrong

Each replacement was put into 13fc7636, where the same runs then pass.

- **Seeds 2897738 and 8002801432** broke `SlowWorkerIsLeftOut`. The counters' clients had made their last call before the processor turned slow, and the starved tasks were the node's own
  sweeps of old files. Nobody waited, and a job leaves a machine out only for time that it has waited. The invariant now counts only jobs that have work.
  It still catches seed 2854725 on that commit, which was [a bug](../bugs/job-fate/move-waits-for-stuck-checkpoint.md).
- **Seed 3103261** broke `SavedMeansDurable`: a repair made two copies "though three workers were available". A fault had reset both the leader's connection to the third and its new call there,
  so the leader took that worker for dead, as it should. `LeaderContacts` knew only of silence, and counted the worker for another second. It now also knows of a call that closed unanswered.

Seed 5007501260 broke `PublishedMeansDurable` on 705956eb in the same words, and was a third such error. A worker was restarted while its link was cut. When the link came back, the leader answered the late
heartbeats of the process that had ended, and then gave that process up. It had never heard the new one, but `LeaderContacts` took the answers for contact with it. It now goes by the process that
was answered (`LeaderContactsTest`). The same run then passes.

Seed 8008200387 on 896ad8a1 was a fourth. A new leader's first directive to a worker that was cut off from it echoed a heartbeat of 3 s before, and `LeaderContacts` took that for an answer.
The leader then gave the worker up, as it should. An echo of a heartbeat that arrived over a second before now counts only once another heartbeat has been answered, and the same run passes.
Two testers confirmed the error, and found earlier corrections too weak for heartbeats that come late. This one is what they proposed.

Seed 6008301548 on 1a2f8afe broke `PublishedMeansDurable`, which asked for a copy for each member that had written a shard. Three of five workers were being drained by then, two of them members, and the third member's disk hung.
The table got two copies, as the reference says of a cluster with two workers that are not drained. A tester confirmed that. As the tester proposed, the invariant now excuses only processes whose drain the leader has recorded, and the same run passes.

Seed 76000000192 on c3728c666 broke `SavedMeansDurable`: a serving job "went back to its store by itself". A read was sent after round 11 was recorded, and was answered from that checkpoint, since the next would have waited for disks.
The job later went back to the store's copy of round 11, which undid nothing that a client had seen. `AnsweredCalls` took every served call to show a later checkpoint than the one before it.
It now excepts a query that is answered before another checkpoint is recorded (`AnsweredCallsTest`), and the same run passes.

Seed 782417300027 on the same commit broke `AcknowledgedSurvivesTwoDisks`. The reply was to a frontier's query, which need not wait for copies, but `AnsweredCalls` knew only the reads of served tables, and took it for an update.

Seed 56417300089 on that commit broke `JobsFinish`, and was a bug. A task of a repair met a full disk, while the worker's other thread waited for its result. A step reports a failure only once all its threads have ended,
so the job hung. A thread of `RunStep` that fails now ends the others' wait, and the same run leaves that worker out and finishes.

Few seeds from 76000000000 reach a spare copy: 28 of the first 400 on aa94e8a03, and 21 on c3728c666, where none of the first 60 did. So the test runs 400.
Compare seeds, not the printed total, of which one long run can make half.

Seeds from 18000000000 have outages: uneven boots, flapping workers, several full disks, the leader's hung disk, a worker without the store, and a store that is down for minutes.
Those from 19000000000 leave readers with a deposed leader. There about one seed in eight catches the planted bug that breaks `LatestIsNeverStale`, against one in a thousand elsewhere.

## What the invariants excuse

Reading them all again showed that no planted bug broke `NobodyIsGivenUp`. The one that counts a node's own pause now has to.
Three more gaps have since been closed:

- `SavedMeansDurable` excused any later loss once faults had destroyed one checkpoint of a job. It now excuses only a checkpoint that needs a destroyed file.
- No run made a table forget update ids, since that takes 262,144 of them. Seeds from 8000000000 serve a table that remembers one to six. Their clients
  ask for stamps, use old and forged ones, and repeat updates much later. Three planted bugs show that the checks can fail.
- `PublishedMeansDurable` accepted two copies after any repair. It now applies the same rule as `SavedMeansDurable` (`RepairCheck`).

These limits are left:

- No planted bug breaks the half of `OldCheckpointFilesAreRemoved` that looks for staged output. It knows that output only by its name.
- One planted bug shows that an invariant can fail, and not that each of its clauses can.

The planted bugs took turns on one core, 127 s of the tests' 18 minutes. Side by side they take 34 s on the same 32 busy cores,
and are caught at the same seeds.
