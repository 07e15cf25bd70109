# What one lost worker costs

Date: 2027-01-08. Status: standing.

## The problem

Under a kill every tenth of the job's length T, PageRank on numbers did not end. A quarter of the workers at once cost 1.45 and 1.62 T, and one worker at half speed 1.20 and 1.32 T.
`bench/churn/timeline` was written to see where that went. This is 11a52d1d on 16 one-core workers, with 1,800M numbers and 700M `crawl` URLs side by side. The host was contended, so only the proportions count.

| Seconds | Epochs that ended at once | Reading again | Names | Building | Layout | Restore |
|---|--:|--:|--:|--:|--:|--:|
| A quarter, numbers | 0.8 | 5.0 | | 2.4 | 7.4 | 3.5 |
| A quarter, URLs | 0.5 | 11.2 | 2.8 | 1.3 | 2.6 | 1.7 |
| One of many deaths, numbers | | | | 0.1 to 1.5 | 1.1 to 4.6 | 0.1 to 0.5 |

Detection and the new epoch are small. Four things were not:

1. The four deaths of a quarter counted as four faults, so the job copied its whole graph against faults that never came.
2. A replacement's JVM is cold. It drafted one partition in 1.5 to 3.5 s, where a survivor took 0.55.
3. A worker at half speed got 0.5^0.7 of a share, so it took 1.23 times as long over every step. It was then left out all the same, because the whole load counted as waiting for it.
4. A slow worker was left out like a dead one. On 144 machines two such moves cost 20 and 45 s, in a job whose rounds took 34 s in all.

## Spare copies

Twelve workers on four cores of a busy machine, 350M numbers, T = 65 s, a kill every 6.5 s. Single runs. A worker has a third of a core, so cold JVMs weigh far more than on 16 cores. None of these runs ended.

| Copies | Loaded at, s | Round reached |
|---|--:|--:|
| Made in each recovery, of rows and then of files | 153 | 1 at 2.5 T |
| Rows, in the background, from the first load on | 54 | 7 at 2.5 T |
| The same, and files for all partitions after the third renewal (in the history: "Keep spare copies during the load") | 52 | 5 at 2.2 T |
| **Rows in the background, and a newcomer drafts one of its copies for nothing before it gets a partition** | 45 | 25 at 2.5 T |

*A wrong guess:* that files are the better spare, since their adopter lays nothing out. A worker takes about 2.5 s to write those of 90M links. That is more than the time between two recoveries, and an epoch's end throws it away.

The same mistake had spoilt notice. With T/10 of warning every T/4, the leaver was killed before it had handed over in four of six cases, and the job took 1.55 T. Handing over rows took 1.13 T, with no round repeated.
So rows stay after the load unless there is a store. Files remain for stores, kept graphs and moves for balance.

## Smaller changes

| Change | Why | Evidence |
|---|---|---|
| Deaths within 2 s are one loss | 1 above | A test |
| From the second loss, checkpoints follow Young's interval | An epoch seldom reached the next fifth round | Not timed alone |
| Survivors reload during the 12 s wait for a checkpoint's holders | The input is needed either way. A shorter wait would give up checkpoints that a restart brings back | A test |
| Sixteen workers stripe in groups of 6, 5 and 5, not 8 and 8 | Any three of a group destroy a checkpoint | By counting, a quarter does so in 24% of cases, not 57%. Groups of five send 7% more |
| [Shares in proportion to speed](shares-by-speed.md#in-proportion-after-all), and a lagging worker is blamed only while others are idle more than it | 3 above | Half speed on four workers: 1.08 T on numbers, 1.12 on URLs. The floor is 1.14, so T was noisy |
| A slow processor hands over before it is left out | 4 above | On 144 machines such moves then cost 1 to 2.5 s on `rmat`. One on URLs ran out of its 10 s and cost 25 s, so rounds now go on until the hand-over is whole. That was not run there |
| From 8 workers, one of four threads has 16 partitions, not 8 | One thread builds an adopted partition, and a ninth partition is a third wave | **Not measured** |
| A recovery on any cluster does without restarting workers | [A serving job starved](../bugs/job-fate/two-flapping-workers-starve-job.md) | The longest gap fell from 11 s to 4 |

Repairing a checkpoint that the next round will replace looks wasteful. It stays, because lost copies are promised at once.

**The ledger** was exact on real processes through 21 moves and 21 faults (`verification/faults/moves`, 400 rounds). Each of a move's four phases met a killed giver, a paused giver and a killed receiver.

## On 16 cores

[Single runs of ad41a4ec](../measurements/e82d75b0-on-16-cores.md#churn) all gave the same bits. The last column shows that T was slow, so every ratio is too low by a tenth or more.

| | A kill every T/4 | The same, with notice | A quarter at once | One worker at half speed |
|---|--:|--:|--:|--:|
| 1,700M numbers, T = 48.2 s | 2.36 | 1.66 | 1.21 | 0.90 |
| 700M URLs, T = 53.4 s | 1.60 | 1.02 | 1.10 | 0.94 |

On numbers, six notices still led to three recoveries. A kill every T/10 was not measured there.

## What is left

- **A move still pauses for about four rounds.** On those 12 workers: 0.3 s for the checkpoint, 0.7 to begin the epoch, 1.5 for the layout and its keys, and 0.4 to restore, against rounds of 0.7 s. Keys could be exchanged ahead too.
- **Growth waits for the givers' files.** One worker that was given three more paused twice, for 3.2 s in all, and ran at their speed from round 12. It spent about 7 s of its own core on writing and sending.
- Under steady churn each death moves a whole share to young workers, and rounds take nearly twice as long.
- A giver that keeps two thirds of a group goes on sending for the rest.
- Shares ignore the number of a worker's threads. Only moves allow for that.
- A serving job writes again every file that has lost a copy before it next acknowledges, so its stall still grows with a worker's share.
