# Slow rereads, a slow second output, and spans

Date: 2027-01-09. Status: not in the product. Its changes were measured on code that did not land.

**The problem.** [An eighth of the target](../measurements/an-eighth-of-the-target.md) took 1.80 times as long under its faults. The causes below come from that run's logs and its machines' counters. Neither change has been timed alone.

| Seen | Cause | Change |
|---|---|---|
| A dead worker's 8.5 GB took 36 s to read again. In the second half each worker received about 14 MB/s and used half a core | The generator put adjacent parts on one DataNode, and a worker reads adjacent parts. Reordering the rig's generators had changed nothing, since the part's number chose the DataNode | Parts go round the DataNodes. This mends our own input only |
| Building partitions spent 33 s serving 1.5 GB | A holder read each block that it trimmed apart from its neighbours | It trims after one read of them all |
| By calculation, only 10 of a worker's 16 partitions would share a fetch at the target, no thread would compute meanwhile, and a fault would lose all of it | `ReadAhead` fetched once, before any task | It holds up to three spans, and one thread fetches the next while the others run tasks |
| The second pass of the output took 47 s | After 20 s only two workers were left. One was at half the usual speed, and by its traffic held the other's names | None. Output tasks run only on their owners |
| The driver took 8.5 s before the first task | It took 1.5 s in the next job, so most is a cold JVM on a controller of one core. On four cores, an epoch with 16,384 local files had listed them 0.7 s after a fault | None. Give a large cluster's controllers several cores |

*Wrong guesses:* that the lost tasks were too few to fill the cluster, and that the second pass waited for the dead worker's names.

| Not chosen | Why |
|---|---|
| Dealing each worker's splits over all files | Batches of runs and spans need adjacent tasks on one holder, and sorted input would lose its locality |
| Giving each worker the ids whose names it holds | By estimate 6 s of the output. Newcomers would get scattered and uneven partitions, which costs the rounds about as much |
| A shortcut for each pair that moves much | On 496 machines building sorted rows took 14 s, of which no worker computed for over 3.1. It was written but never timed, and rounds along shortcuts were slower there than through relays |
| Building sorted numbers straight from the parser | A new profile agreed with [the last](load-on-wide-clusters.md). zstd is over half of the scan, and no loop of the rows or the layout had over 2% of an executor's samples |

## Faults in the load

`bench/churn` with seed 4411: 100M `sites` links as rows of URLs, on 12 one-thread workers that shared four cores of a busy machine. Single runs; builds shared the cores during some. Every job that ended had the same bits.

| | Seconds | Loaded at |
|---|--:|--:|
| No fault | 51.9, 47.0 | 39, 35 |
| A silent death at 70% of the load | 52.8, which is 1.12 times the faster | 42 |
| A kill every 5.2 s | **Given up at 156, before the first round** | 122 |

## What is left

- **A job that never reaches a round read lost splits again after its kills.** In the last row a recovery took longer than the time to the next kill, and spare copies did not prevent that.
  The replicas that bb94bd4a removed would. They held up recoveries for over 20 s, so bring them back only from the third time that partitions are built again, and have `NumberingTest` expect no reading after that.
- A slow worker's output tasks cannot be taken over, and a recovery in the output adopts edges that the pass does not read.
- On 496 machines 40B numbered links loaded in 71 s, against 55 for 05501d78. Building took 14 s, and sampling 3 in three steps.
