# Tasks under frequent faults

Date: 2027-01-08. Status: standing.

## The problem

[The load of tasks](load-as-tasks.md) was never restarted, but under a kill every tenth of the job's length no job finished. On 16 machines with 17.5B links of URLs, every death or move after the load also had the whole input read again.

## What we changed

| Change | Why | Not chosen |
|---|---|---|
| A task outlives its epoch (`LiveTasks`), unless it must still fetch or is pinned to a worker. One that is silent for 2 s is interrupted | A compressed file took about as long as an epoch lasted | Letting the next epoch wait for running tasks. The mean thread would idle for half a task, which is what aborting costs |
| An idle survivor backs up a newcomer's first task at once | In a recovery, a young worker took up to 6 s over reading that warm ones did in 2 or 3 | Giving newcomers no tasks. They would never get warm |
| From the second recovery on, built partitions and buckets of names have two holders, if the disks are ample | A death in the rounds ran four stages before the layout | Always. A job without faults would pay for it |
| Results are dropped only if rounds lack room: 40 bytes a vertex and one an edge. Built partitions go first | Two rules dropped them once they took more than was free, which is a half-full disk. Rows in the order of fetching feed every partition, so all input was read again | Never dropping. Checkpoints would fail on a tight disk |

`sites`, 125M links as rows of URLs in 64 files, on 12 one-thread workers that shared three cores of a busy machine. Single runs; every job that ended had the output of the run without faults.
The second and third changes were measured only together.

| | T | Silent death at 70% of the load | In round 18 | A kill every T/10 |
|---|--:|--:|--:|---|
| Tasks outlive epochs | 80 s | 1.05 T | 1.23 T | Loaded at 2.2 T; at round 8 when given up at 3 T |
| With backups and replicas too | 74 s | Not run | Not run | Loaded at 2.2 T, **done at 3.8 T**, after 38 kills |

With replicas a recovery takes 2 to 3 s, most of it the cold replacement's layout. Without them the one in round 18 took 8 s.

## Fetching ahead: no gain shown

On those 16 machines the merge of names took 94 s, of which a worker computed for 56. So a thread's next task now fetches while one computes, and a holder reads adjacent blocks from its disk at once.
**The next run's merge took 116 s**, and building took 18 s against 22. That build also had smaller blocks of names, so the cause is not known.
By estimate, eight fetched buckets took 2.2 GB where 2 fit, and the rest was read back in small direct reads. Fetching ahead [has since been removed](merge-at-scale.md).

## Room

One worker with `--memory 3g` loaded 406M links of `sites` (seed 5521) in 40 s, and 05501d78 in 55; one run each. Temporary files peaked at 3,975 MiB, built partitions included, against 3,656.
Before shared menus were stored once and the runs' rows were dropped, they took 7.0 GiB.

## Numbers

`crawl`, 125M sorted pairs, two workers of two threads on a busy machine, whole process, in turn: 05501d78 took 10.5, 10.3 and 11.2 s, and 2ec963dc 10.3, 10.1 and 9.8. That is **1.04 times, where 1.3 was wanted**, and the load itself is no faster. The ranks were not compared.

| ns a link, from one profile of one worker of four threads | Now | Floor, from bare prototypes |
|---|--:|--:|
| zstd | 24 | 27 |
| Parsing | 7 | 7 |
| Rows and layout | 25 | 19 to 28, with its page faults |
| 30 rounds | 34 | |
| First touches of memory | 28 | With the layout |
| The executor's compilers and interpreter | 45 | 6 to 13 |
| Other processes | 36 | 0 |
| The whole job | 221 | |

No loop of the load is over twice its floor. Writing and reading rows is 8 of the 221, so building straight from the parser would gain 4%, and lose what a recovery needs.
The executor touches 1.9 GB. It allocates 450 MB of slabs, 280 of layout, 120 of tables and 110 for rounds, and no other place in the load over 70.

## A thousand workers

`LargeLoadTest`, with one death while the input is read:

| Input | Workers | Files | Steps | The leader's messages | Their bytes |
|---|--:|--:|--:|--:|--:|
| Sorted | 140 | 2,240 | 15 | 53 | 0.6 MB |
| Unsorted | 140 | 2,240 | 15 | 55 | 0.9 MB |
| Named | 140 | 2,240 | 25 | 77 | 1.2 MB |
| Unsorted | 1,000 | 16,000 | 15 | 54 | 4.6 MB |

The leader's traffic grows more slowly than the tasks. Requests between workers do not: every partition, bucket and run asks every worker. Simulating named input on 1,000 was stopped after 15 minutes, and neither input was run with the 128,000 files of a trillion links. Memory was not measured.

## What is left

- Since then, [built partitions have become files](partition-files.md), [the output tasks](output-as-tasks.md), and replicas are made [only in the background](load-on-wide-clusters.md).
- A worker reads one interval of the files. If that lies on two DataNodes, its death is made up for at their speed: 33 s in place of 8. Dealing at random would cost sorted input its locality.
- Stages still end in barriers. Records and vectors are not stolen, run twice or copied.
