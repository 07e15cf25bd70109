# Repairs in a load

Date: 2027-01-10. Status: standing.

## The problem

At the target, 8bd404e9 loaded in 456 s under its faults and 343 without. One death after the scan cost about 50 s with 73% of the cores idle, although a worker's share is under 1% of the work.
The repair ran as steps, one after another: 3.3 s to read lost buckets from the store, 24.7 to read the lost files, 8.2 to merge, and 5.7 for some more files.

*Our wrong guess* was that a lost task is too long. At the target a task is one file and takes 5.5 s, and a dead worker's 128 went to 125 others.
But the rig stores the input with one replica, and adjacent parts on one DataNode. A worker read adjacent files, so one or two DataNodes had to serve all 8.5 GB again. [An earlier entry](slow-rereads-and-spans.md) had found this, and its change had not landed.
That is inferred from the code and from the rate, and not from the DataNodes' counters.

## The critical paths

Seconds at the target, estimated from its tasks' lengths. Noticing a silent death takes 2.5 more, during which tasks go on, and the next epoch needs about 1 to be back at the stage.

| A death during | What is lost | What must follow, in order | What can go on meanwhile | Floor |
|---|---|---|---|--:|
| The scan | Runs, and an inbox | Its files, 5.5 | The rest of the scan | 1.4, its share; one task at the very end |
| The merge | Those, and buckets, which a store has | Its files, 5.5; its cells, 7 | Every cell that is in an inbox | 1.8; both tasks at the very end |
| Numbering rows | Rows of positions, and buckets | Buckets from the store, 3, beside its files, 5.5; its batches, 3.6 | Other batches, once the buckets are back | 3 |
| Building partitions | Numbered rows too | As above | Nothing: every partition reads every batch | 9 |
| The layout | Built partitions, unless the store has them yet | As above and a partition, 4.4, or 3 from the store; its layout | The survivors' layout | 3 to 16 |

## What was built

| Change | What it gains by itself |
|---|---|
| **A scan of names is dealt in hashed order** if its files are on other machines. Its rows are scattered anyway. Numbers keep adjacent files, which lets sorted input stay where it is read | On 24 workers of 4 cores, a dead one's 128 files took 14.8 s on 92 threads, which is two tasks and a tail. On 64, six dead workers' files and the rest of the scan took 20.2 s, with the cores 15% idle. A calm scan waited for data for 5% of its time. Not timed against the old dealing on the same machines |
| **All that is missing runs in one step** (`Sources`). Whoever makes an awaited result tells all workers, once for each thread and stage. A task is claimed only when its inputs are there, so none holds a thread while it waits. Reading from the store is a task too | In the simulator, a death in the layout of text ids added 12 steps, and adds 7. With a store it was 13, and is 9 |
| **The merge begins by filling its inbox.** The last sweep of the scan misses the last tasks of every worker, so each merge task used to ask every worker | Without it no cell could be merged during a repair. On 24 machines one worker's merge waited for 2,468 answers before; afterwards workers waited for 0 to 1,334, for the cells that they stole. Other changes came between those runs |
| **One mechanism for spare copies,** below | Below |
| **A worker with notice** hands over only results that no later stage has replaced, in portions that survive an epoch's end, and until nothing is new | Not timed. At the target that leaves out the runs, over half of its bytes, once they are merged |

*Another wrong guess:* that a worker with notice handed nothing over. It did already. In the simulator the old and the new code both read again only the one or two files that were open at the move.
At the end of the target's scan a worker holds more than its link carries in 24 s, so some is still read again there.

If a stored result cannot be read, or an inbox has gone, the worker tells all to stop waiting. The step ends with what can be done, and the driver deals the rest again.

## On 64 machines

One run of 10658680: 64 workers of 4 cores, 70B links, `--store`, and the target's faults. Eight workers died in the load, which took 293 s and counted 24 as lost. No calm run was made on those machines.
The death at 180 s came 7 s into the merge. The next epoch was back at its tasks after 4.4 s, of which 2.5 went to a replacement's joining. The repair and the rest of the merge then were one step of 50.7 s, in which the cores were 8% idle.
No death fell in a later stage of the load.

## On one machine

`STORE=1 WORKERS=4 MEMORY=2g SLICES=2500 FILES=8 PARTITIONS=64 ROUNDS=1 DEATHS="scan merge rows partitions" bench/churn/width`, seed 7: 56M links, on four cores of a busy machine. These are single runs, whose scans differed by up to 2 s, and all had the same hash.
The newer build has other changes too, but without a death it was no quicker here: it loaded in 18.2 s against 17.4.

| Seconds from the death to the end of the load | aa94e8a0 | 3b89927d |
|---|--:|--:|
| In the scan | 12.4 | 11.4 |
| In the merge | 9.6 | 7.1 |
| While rows are numbered | 7.1 | 5.0 |
| While partitions are built | 5.1 | 2.4, but the store had the lost ones already |

## Spare copies

Under a kill every 5.4 s, a job took a fifth longer than with 8e82dd9b. The cause was [spare results](../replaced/spare-results.md), and not the warming of replacements.
From the fourth loss every step began by copying everything, runs that were merged already included. A step that took 0.2 s without that took 1.3 to 1.8.

`KINDS=urls URLS=330M ROWS=kill-T/4 bench/churn/run`, seed 61, with T fixed at 21.5 s. Two clusters ran side by side on 32 quiet cores, three times.

| Seconds | Loaded at | Ended at |
|---|---|---|
| 8e82dd9b | 32, 28, 26 | 47.4, 51.1, 43.7 |
| 2306a45d | 30, 30, 35 | 40.5, 51.2, 47.9 |
| The same without warming | 35, 30, 30 | 48.6, 52.6, 52.0 |
| The same without spare results | 23, 26, 29 | 35.4, 46.7, 42.6 |

`Spares` is deleted. The leader now asks for results to be copied as it asks for built partitions to be: in the background, so no step waits for it. Results that a later stage has replaced are left out.
It begins with the third loss, once losses number a third of the workers, or the load has lost half of its time. The old rule's quarter took a copy to cost a tenth to a fifth of its task. Here copying cost about 5 s of a load of 13.

| 44043f26 and 8e82dd9b in turn, beside another cluster | Loaded at | Ended at |
|---|---|---|
| 8e82dd9b | 44, 26, 28 | 62.9, 50.8, 48.5 |
| 44043f26, which has other gains too | 29, 27, 23 | 41.3, 39.4, 34.8 |

With 700M links and a kill every 5.4 s, 44043f26 ended after 100.4, 76.2 and 80.9 s. That was meant as `kill-T/10`, and is 1.4 to 1.9 T. But its T of 54 s was timed beside other work, and is too long.

## Not built

| Option | Why not |
|---|---|
| Dividing a lost task | A file cannot be split. A bucket or a batch could, but its result would then be several, for every reader. It would save 3 to 5 s of a death in the last seconds of the merge, or while partitions are built |
| A new collector for a dead worker's cells | It would read the same small pieces, during a scan whose cores are 87% busy. They are spread over the survivors in the merge, where they hide behind other tasks |
| Filling a repair's step with a task for each idle thread | It needs no protocol. But the step then lasts as long as its slowest filler, and by estimate gains 3 s of 7 |
| Workers that leave a step when they have nothing ready | The last to finish its repair would find all inputs there, and run its whole share while the others wait for the next step |
| Numbered rows in the store | It saves 9 s of a death in a window of 30 s, and costs every job about 3 |
| Fewer steps in a replay | On 24 machines the next epoch was back at its tasks 1.0 s after the fault |

## What is left

[A later entry](waiting-for-a-repair.md) ended these two.

- A slow machine gets as many of a repair's tasks as any other. On 24 machines half had finished after 8.3 s, and the last after 14.8.
- A partition that is being built when an epoch ends is begun again.
