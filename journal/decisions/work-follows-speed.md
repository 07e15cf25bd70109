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
| When is a plan chosen? | After two windows if it gains 30%, and checked again once prepared | After three, which is a tenth of the job |
| By which horizon? | The plan by all remaining rounds; whether to move at all by eight times the age of the evidence | Both by the latter, *seen*: on five workers a cheap plan took 137 ms off 788, and a second move followed twelve rounds later |
| A taker's pace while it drafts | The better of now and before | That from before, *seen*: it was from cold rounds, so the warm slow worker seemed no slower, and no move came |
| A worker that slows before the layout | Relieved in the load, if it is awaited **and** short of processor time | If it is awaited: a hub's partition would start again on another worker |
| Is a reserve outside the rounds? | No. It sends only its counts, and on a grid it relays | Outside the grid and the tree. The output borrows reserves inside a round's step, and 128 workers have no relays |
| Partitions above 128 workers | 16 each, once the listing shows 128 MiB a worker | Always: a round has workers x partitions messages, which small jobs would pay for. Not measured |

A serving job uses the same `Balancer`. Its gain is measured against the clock, so an idle one never moves, and its pause counts four times.

*A wrong guess:* that a slow worker costs its busy time. On five one-core workers, one of them at 40%, a round took 0.6 s, and the round after each checkpoint 1.1 to 3.4. A gain is now scaled by the rounds' length over their busy time, up to twice.

## Measurements

In the simulator, two of 16 workers at a third of the speed from round 2 are reserves from round 6, and rounds are then under 1.3 times as long as before (`MovesTest`).

## What is left

- A move still waits for a checkpoint, which the slow giver must write, and exchanges keys in its pause.
- Without a store, all rows leave through the giver's link.
- A worker that is named slow during the set-up of a move is still left out [without handing over](../bugs/job-fate/starved-worker-holds-up-a-move.md#what-remains).
- A reserve is not measured, but only tried again after a while.
- Newcomers need an epoch to join before they can prepare, so in 30 rounds they seldom repay their two pauses.
