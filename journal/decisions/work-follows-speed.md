# Work follows speed, by one kind of move

Date: 2027-01-10. Status: standing.

## The problem

At the target, with 8e82dd9b, a round took 2.6 s where the median worker computed for 0.54. Two of 128 VMs lost 60% of their processor time after the load. They kept their 16 partitions each for all 30 rounds.
Reading the code gave four reasons. None was measured alone.

1. `Judge` leaves a machine out once the job has waited for it for an eighth of the load. That was 57 s.
2. `Balancer` proposed nothing while any member was under suspicion, which those two, or any link with one late probe, could keep up for good.
3. It priced a move at the moved share of the owners' whole part of the load, 119 s, as if all of that were a pause. It knew no plan that takes everything from a worker.
4. A move began with the giver writing files of its partitions. The giver is the slow one.

## The choices

[The architecture](../../docs/architecture.md#one-move) describes the result. Only rows marked *seen* were run both ways.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What moves? | Rows, which the taker drafts beside the rounds | [Partition files](partition-files.md). They cost the giver most, exist only after the layout, and needed a second path through every step. Kept graphs keep theirs |
| From where? | The store, if the giver knows that it has them. A store that stalls for as long as the giver would take is given up | Always the giver: 1.4 GB through one slow link at the target. A fixed patience of 2 s, *seen*: a short job ended before its move |
| What memory has a draft? | What the budget leaves beside the rounds. It evicts nothing, and the rest goes to the disk | Evicting, which changes blocks that rounds are reading |
| What does a slow worker keep? | The best of three plans: at least two thirds, nothing, or a share that it lays out again | Always a share. On a wide cluster that gains 1/N, and the slowest machine must draft it |
| Is a newcomer's gain judged by the worst window? | No, by the median, and a twentieth is enough | As others are, *seen*: with four noisy partitions a worker, the gain kept dipping under a tenth, and the newcomer was never used |
| When is a plan chosen? | After two windows if it gains 30%, and checked again once prepared | After three, which is a tenth of the job |
| By which horizon? | The plan by all remaining rounds; whether to move at all by eight times the age of the evidence | Both by the latter, *seen*: on five workers a cheap plan took 137 ms off 788, and a second move followed twelve rounds later |
| A taker's pace while it drafts | The better of now and before | That from before, *seen*: it was from cold rounds, so the warm slow worker seemed no slower, and no move came |
| A worker that slows before the layout | Relieved in the load, if it is awaited **and** short of processor time | If it is awaited: a hub's partition would start again on another worker |
| Is a reserve outside the rounds? | No. It sends only its counts, and on a grid it relays | Outside the grid and the tree. The output borrows reserves inside a round's step, and 128 workers have no relays |
| Partitions above 128 workers | 16 each, once the listing shows 128 MiB a worker | Always: a round has workers x partitions messages, which small jobs would pay for. Not measured |

A serving job uses the same `Balancer`. Its gain is measured against the clock, so an idle one never moves, and its pause counts four times.

*A wrong guess:* that a slow worker costs its busy time. On five one-core workers, one of them at 40%, a round took 0.6 s, and the round after each checkpoint 1.1 to 3.4. A gain is now scaled by the rounds' length over their busy time, up to twice.

## Measurements

Every run had the bits of one without faults. All are single runs, and no change was timed alone.

**Sixteen one-core workers** (`bench/churn/run`, 7aced198, seed 41), two clusters side by side. The run without faults met a busy host and took 52 and 57 s, so the faults came by those times.
T is instead put together from the undisturbed parts of the other runs, and may be off by a tenth. Both clusters wrote to one disk, and outputs that took 2.4 and 3.8 s alone took up to 8 s in some rows.

| Seconds, and multiples of T | 1,200M numbers, no store, T = 37 | 600M URLs, `--store`, T = 41 | Goal |
|---|--:|--:|--:|
| Two workers at 40% from the start | 42.6, 1.15 | 50.1, 1.2 | 1.15 |
| The same from the first rounds | 52.5, 1.4 | 53.5, 1.3 | 1.10 |
| A kill every 13 or 14 s | 71.4, 1.9 | 61.0, 1.5 | 1.25 |
| The same with notice | 46.1, 1.25 | 53.6, 1.3 | 1.15 |
| A quarter at once | 51.3, 1.4 | 51.8, 1.25 | 1.20 |

So the goals, which were set for a T of 80 s, are missed at this size. What the rows do show:

- After the move, which paused for 1.3 s, rounds took 0.50 s against 0.47 on even workers, and 1.3 before it. Without a store it came seven rounds after the slowing, since the rows leave through the slow giver.
- In the rounds, the steps of a move for notice took up to 1.6 s on numbers. It was 2.2 to 3.7 s [before](moves.md), on other machines.
- A quarter at once recovered in 2.8 s from the store, and in 7.8 s from the input.
- **Spare copies stay,** for jobs without a store. A recovery fetched its rows in 0.4 s with them, and took 3.7 s to make them again without. Warming a newcomer up on its copies is gone, since executors now warm themselves.

**Five one-core workers,** 400M numbers, T = 34.5 s, one at 40%. If it slowed during the scan it was relieved in the load, and the job took 46.6 s. If it slowed as the load ended, it was relieved at round 6, and the job took 48.4 s.
That preparation was forecast at 5.7 s and took 5.8. An earlier version, which never moved, took 60.5 s.

**On 128 one-core VMs** (b580fbd39, the target's faults), thirteen workers gave notice while partitions were built. They had 10 s to send all that they held, including names that the store had. Their files were read again, and the load lost about 65 s.
A load now leaves out what is stored, and waits for four fifths of the grace. That was not run there. The epoch that took their replacements in paused for 8.8 s, where 3.4 were forecast for the whole move, so an epoch's price now grows with the workers.

In the simulator, two of 16 workers at a third of the speed from round 2 are reserves from round 6 (`MovesTest`).

## What is left

- A move still waits for a checkpoint, which the slow giver must write, and exchanges keys in its pause.
- Without a store, all rows leave through the giver's link.
- A leaver is not kept as a reserve. In a load it could go on serving its results until its grace ends, and send nothing ahead.
- A reserve is not measured, but only tried again after a while.
- Newcomers need an epoch to join before they can prepare, so in 30 rounds they seldom repay their two pauses.
