# A lower job gives way as in a move, and gives up its executors

Date: 2027-01-10. Status: standing.

**The problem.** PageRank took 11 s alone and 23 s beside two other jobs. Behind a job with `--memory 2500m` of 3g it waited until somebody cancelled that job.

**What was built.** A job that is outranked asks for a checkpoint and ends its epoch, exactly as for a move. Between epochs it then asks for no executors, so going on is the same as after a restart of every worker.
Repair and drains already looked after the files of a job that waits. No record is new but the priority itself, so a new leader works the same order out again. `Preemption` opens with the states.

## The choices

Only the chosen options were built, apart from the last row's. The other catches are reasoned, not measured.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How processors are given | The lower job stops | `nice` or cgroup weights leave it its memory, cache and link. A starved executor also looks like a slow machine, and `nice` cannot be undone without privileges |
| The lower job's executors | They end | Keeping them idle would spare the reload. But a JVM's heap is fixed at its start, so the higher job would run in a share, and a budget would still block it |
| When the higher job starts | Once the lower ones have let go | At once, it would be given a share of the heap for its whole run |
| A round that does not end | After 5 s the work since the last checkpoint is given up | Waiting for it breaks the promise of 10 s, since a round of k-means may take minutes |
| A higher job that cannot run | It claims nothing while it waits for workers, files, or a serving job's memory | One mistyped `--min-workers` would stop the cluster |
| When the claim begins | Once the job is accepted | At its submission, the admission would have the processors too. But every refused job would cost the others a reload |
| The higher job's processes | It takes over a warm executor that has a whole heap | See below |

## Measured

`bench/priorities`, on an idle AMD EPYC, with three fresh graphs. The controllers and the commands share the workers' cores. Every output had the same bits, and no job repeated a round.

| Seconds for 30 iterations, by the command's clock | Alone | Beside two others | With `--priority` | Of which once it was accepted | It started within |
|---|---|---|---|---|---|
| 4 cores, 100M links | 8.4, 8.0, 7.8 | 28.3, 27.6, 30.9 | 11.8, 12.3, 12.2 | 8.1, 9.3, 9.9 | 4.4, 3.5, 2.9 |
| 16 cores, 300M links | 6.4, 6.6, 7.1 | 21.5, 18.0, 19.8 | 8.0, 8.4, 7.6 | 6.3, 6.7, 6.1 | 2.1, 2.2, 1.9 |

So it costs 0.5 to 4.4 s, and the aim of 1.25 times is missed for jobs as short as these: 1.41 to 1.56 on 4 cores, and 1.07 to 1.27 on 16. Most of that passes before the job is accepted, while the command and a new driver start on busy cores.
A lower job took 3 to 21 s to load again.

## What failed

- **The first version started the higher job in cold processes.** On three cores and 60M links it took 15.8 s once accepted, against 6.2 s alone, of which giving way was 0.5 s. All executors that gave way were offered for reuse,
  but the pool keeps only the last, which had a share of the heap and suited nobody. Only a whole heap is offered now.
- **A job that only claimed the cluster while batch jobs held its memory** could have gone back and forth for ever: with a serving job on one worker, it waits 10 s before it does without that worker, and the lower job would have taken the memory back meanwhile.
- **The wait was counted as lost time** by the next fault, and by a new leader. The event `continued` is now the point from which a loss is measured.
