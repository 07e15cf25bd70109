# Uneven machines, and links that stay where they were read

Date: 2027-01-04. Status: replaced by [sorted-rows](../decisions/sorted-rows.md) and [judging-machines](../decisions/judging-machines.md).
`Allotment`, `Gauge`, `ReadersTest` and `Stalls` are no longer in the code.

**The problem.** Every step waits for the slowest machine, and on 64 one-core VMs a typical one was idle for half of a
round. On 600, loading took 24 to 35 s against 14 on 64.

All figures are from 19 one-core VMs that are also DataNodes, with 1.27 billion `web` links (67M each), HDFS to HDFS,
TLS and a checkpoint every 5 rounds, unless they say otherwise. **Nothing here has been run on more machines.** Each
worker logged the time of every step, in a build made for that. The jobs' events are in `bench/results/cluster/uneven/`.

## How much of the slowness lasts

In a round a worker computed for 0.41 to 0.50 s on average, and the slowest for 0.60 to 0.79 s. Had each been given
work by its mean speed in that very job, the slowest would have taken 15 to 24% less. That is all there is to gain: the
rest changes from round to round. **Wrong guess: that the processors differ.** All were one model. What differs is
presumably who shares the host. Speeds in jobs a minute apart correlate by 0.5 to 0.9, and ten minutes apart by 0 to 0.4,
so a speed measured when a worker starts, or by last night's job, is useless.

What foretells a worker's rounds, in three jobs (correlation):

| Measured just before | |
|---|---|
| 0.1 s of arithmetic | 0.44 to 0.75 |
| 0.1 s of reading all over 32 MB | 0.55 to 0.83 |
| Its time to parse | 0.46 to 0.83 |
| Its rounds in the job before (two jobs) | 0.63 to 0.72 |

Replaying those jobs with shares by the geometric mean of the second and third promised rounds shorter by 15, 5 and 11%,
more than either gave alone; adding the job before did not help. So loading now begins with that 0.1 s (`Gauge`, from
10M links a task thread), which shares out the reading, and the ranges are cut by both. Machines within 1.4 times of each other
count as equal. None is believed faster than 1.25 times the median, and shares are drawn back to even where memory is short.

**Larger partitions, not more of them.** A worker on a large cluster has four, too coarse to deal by speed. The cut is
recorded, so recovery needed only the partitions' sizes: a slow machine that was given little is not taken for an idle one.

**The gauge was believed too much at first.** Those that it called fast read so much that they finished last. Parsing
follows it with a power of 0.3 to 0.7, so 0.6 is used, except for a machine under half speed.

Warm JVMs, 19 files, seconds from least to most. "Even" is the new code with the gauge switched off, and took turns with
"by speed". "Before" is d754b89: it ran at other times, when the hosts were more or less busy, so it compares poorly. Only the
last two runs of the 18 by speed, and the second slow one, had the power of 0.6. All gave the same bits for the stranded rank.

| Workers | Shares | Runs | Load | 30 rounds | Whole job |
|---|---|--:|---|---|---|
| 19 | before | 2 | 10.9 | 18.8 to 21.3 | 39.8 to 44.0 |
| 19 | even | 4 | 9.4 to 11.4 | 22.9 to 24.8 | 41.3 to 45.2 |
| 19 | by speed | 5 | 9.1 to 11.1 | 21.0 to 23.5 | 39.9 to 43.0 |
| 18 | before | 1 | 15.0 | 31.0 | 56.7 |
| 18 | even | 4 | 11.7 to 13.3 | 24.9 to 31.3 | 49.3 to 53.9 |
| 18 | by speed | 4 | 10.9 to 12.5 | 21.2 to 24.4 | 42.1 to 45.5 |
| 18, one stopped 15 ms of every 20 | even | 2 | 20.9 to 24.5 | 24.8 to 31.8 | 56.4 to 66.3 |
| 18, one stopped 15 ms of every 20 | by speed | 2 | 12.1 to 15.2 | 21.8 to 23.0 | 42.6 to 47.3 |

So rounds are about 7% shorter in one series and 19% in the other; we do not know why they differ. The stopped worker
shared its one core with what stopped it, and measured nearer a third of the usual speed than a quarter.

On one quiet machine, with 500M `rmat` links (`bench/pagerank/run WORK 60317 clean slow`, three runs of each commit in
turn, all with the same bits):

| | Clean | One worker at a quarter speed | Limit, 1.25 T + 10 s |
|---|---|---|--:|
| d754b89 | 13.9 to 14.9 | 36.5 to 37.8 | 27.8 |
| a6bc266 | 13.7 to 14.2 | 19.6 to 21.7 | 27.7 |

## Locality

Ranges used to be cut one after another, so whatever one worker took too much or too little shifted all the later ones.
With 594 workers for 600 sorted files, most own nothing that they read, and shares by speed would have made that the rule.
Now each keeps its own stretch up to its share, and only what is left over is dealt out, as another partition of
whoever has room (`Allotment`). The single chain is kept where it moves hardly more, as on one machine or unsorted input.
In a model of 600 files and 560 to 600 workers, whose speeds were drawn afresh between reading and cutting, 4 to 13% of
the links travel; the busiest receiver gets up to half a share. `ReadersTest` keeps the simpler cases.

A split is now read on a machine that holds it, unless that would give one more than two shares. Text is four times the
size of packed links, so sending it costs a slow machine more than parsing it, and it opens a new path. The old rule
gave each worker its fair share of the bytes first. When one worker's 44 splits are reloaded by 599 others, a fair share
is less than half a split, so it read every one of them from afar. After a silent death, recovery took 2.9 s, 2.1 of
them for the links (one run).

## Moves that do not pay

A move on 600 machines cost 6.6 s and gained little, because lag was measured against the median, and a round only gets
as short as the slowest who stays. That is now the measure, and the move must promise to pay within ten rounds, unless
the job has already lost the price of four. Likewise a returning worker was once taken in just before the output, for
12.8 s. Newcomers now wait until doing without them has cost a reload, and one that left for being slow counts as slow.

An independent check stopped a worker for 300 ms of every 350, with rounds of 10 ms. The job took five times as long and
nothing moved, since most rounds looked well. Workers now report how late their own ticks come (`Stalls`).

## Left undone

- Fresh JVMs load in about twice the time of warm ones (18 to 21 s on 19 workers). Workers do not warm themselves up.
- A machine that turns slow after the gauge still holds up its step of loading; shares never change later, but by a move.
- A slow machine relays and keeps checkpoints for others in full, whatever its share.
- Stalls shorter than a tick go unseen if rounds are shorter still.
- Only links are shared by speed, not vectors or hashed tables.
