# Moves: kept tables, fetching ahead, and balance

Date: 2027-01-08. Status: standing.

## The problem

Every new epoch restored all tables on all workers, and made a moved partition again from the input. A cluster of under 32 workers gave all lost partitions to a cold replacement.
A newcomer waited for at least four loads' time, so the main job never used one. On 600 machines the mean worker was busy for 1.55 s of a round of 2.85.

## The choices

[The architecture](../../docs/architecture.md#one-move) describes the result. Only rows marked *seen* were built both ways.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How do tables move? | Through a checkpoint of the barrier. Only the adopted partitions are read from it | Straight from the old owner. That saves the checkpoint, one or two rounds, but needs a second way to restore, and a fault in the middle would lose rounds. Laying edges out costs ten times as much anyway |
| How does a serving job's survivor go back? | A log of old values, written back as a round would write them, so the saved chain goes on | Keeping the old version whole: twice the memory |
| How does a newcomer fetch? | It first joins with no partitions, so that epochs fence and abort its work | Outside any epoch. It saves one pause of 0.5 s, but needs its own fencing and its own life cycle for the job's code |
| What is measured? | Each worker's busy time, and each partition's time in kernels | Workers alone, *seen*: one heavy partition passed for a slow worker, and was handed on nine times in 40 rounds |
| When is a gain real? | If it would have been a tenth in each of three windows | |
| What does a move cost? | The moved share of the time that owners spent in the first load, and at least one partition on one thread | Six rounds over the moved partitions, *seen*: with 17.5B links on 16 machines it said 1.3 s, and laying out alone took 7.8 |
| If a partition cannot be copied? | A move for balance is called off | Going on, *seen*: disks were short, the built partitions had been dropped, and the move read all the input again, for 126 s |
| Second copies of the loaded input? | Only while recoveries would take a third of the time | Always: a job without faults would send its whole graph once more |

Leaving out very slow workers stays. Balance cannot help with a slow link or disk, and even a worker without partitions is in the barrier's tree.

## Measurements

All are single runs on a busy machine, unless the row says otherwise. Every PageRank that ended had the output of a run without faults.

**Smaller partitions.** Four one-core workers, 125M `crawl` links, two runs each. With 8, 16 and 32 partitions a worker, a round took 0.09, 0.09 to 0.10 and 0.09 to 0.10 s, and the job 13.1 to 14.7, 14.7 to 14.8 and 14.2 to 14.6 s.
A worker's far totals are combined across its partitions, so more of them cost nothing that shows here. The default is unchanged, since messages shrink with workers times partitions, which this does not test.

**The same cluster, 100 rounds** (`bench/churn/run`), T = 21.0 s and rounds of 0.08 s:

| | Time | Moves and their pauses | Last rounds |
|---|--:|---|--:|
| One worker, given three more after round 1 | 1.65 T | Round 7, 0.5 s; round 23, 2.5 s | 0.09 s |
| One worker at half speed from round 1 | 1.43 T | Round 11, 2.8 s; round 51, 1.7 s | 0.10 s |
| Speeds of 58 to 174% | Mean worker idle for 26% | None | 0.22 s |

*A wrong guess:* that fetching ahead would make the pause about a round. It is 20 to 30 rounds here, mostly because a giver that keeps under two thirds lays the rest out again. The price of a move has included that since these runs.
The ledger, which has no input, pauses for 0.15 to 0.6 s.

**Sixteen one-core workers, 700M `sites` links as URLs,** before there were second copies. The run without faults came first, beside another job, and took 61.7 s; a later load took 31 s in place of its 51. So T is too high, and these are not ratios.

| | Seconds |
|---|---|
| A kill every 15.4 s | 61.2 |
| The same with 6.2 s of notice | 51.9, and no round repeated |
| A kill every 6.2 s | Loaded at 81; unfinished at 154 |

A recovery in the rounds took 6.1 s: 3.8 to make the lost partitions and names again, and 1.2 to lay them out. Second copies remove the first.

**With second copies,** and survivors preferred to a cold replacement. One seed. The two inputs ran side by side on 32 cores, and the run without faults came first.
Its load was 5 s slower than one with notices, so T may be a tenth too high, and the ratios as much too low.

| Time / T | 1,400M `crawl` numbers, T = 56.3 s | 700M `sites` URLs, T = 60.4 s | Aim |
|---|--:|--:|--:|
| A kill every T/4 | 1.42 | 1.30 | 1.4 |
| The same with notice | 1.07 | 0.97 | 1.25 |
| A kill every T/10 | Unfinished at 2.8; it lost its checkpoint once | 2.33 | 2 |

Under a kill every T/10, a recovery in the rounds now takes 1 to 4.7 s. That leaves numbers, whose rounds take 0.6 s and more, too little time to save one. A move for notice pauses for 2.2 to 3.7 s.

**The frontier,** 13M URLs on four workers, one killed: the longest stall fell from 3.9 s to 2.8. The rest was not profiled. On four workers most files lose a copy, and are written again before the next acknowledgement.

**The ledger** was exact on real processes through 27 moves and 30 faults (`verification/faults/moves`). `MovesTest` strikes with four kinds of fault at each kind of message of a move.

## What is left

- **The layout is the cost of every move.** A giver should shed a partition's work for nothing, and a worker that runs rounds should draft beside them. Until then balance seldom repays itself in 30 rounds.
- A leaving worker's copies during a load are taken once, so what it makes afterwards is lost.
- [A later entry](cost-of-a-loss.md) has what was done about faults since, and what a move costs now.
- A serving job is not balanced by time, and its next owners restore only once the job has paused.
- Records and vectors are not copied ahead.
