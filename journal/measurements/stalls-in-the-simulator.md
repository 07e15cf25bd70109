# Long stalls of real runs, tried in the simulator

Date: 2027-01-09. Status: standing.

Checks on real processes saw a serving job save nothing for [169 s](../checks/e0dbc5b0.md) and [56 s](../checks/684ca036.md), and batch jobs [stand still for over 60 s](../checks/6d8d5455.md).
These runs imitate their faults, with five controllers and a client that updates counters twice a second. A fault is a restart, a kill for up to 2 s, or a pause of up to 5 s. The program was not kept.

| Workers | Faults | Seeds | Longest without a save, s | Without a round of PageRank, s |
|--:|---|--:|--:|--:|
| 132 | 22 workers and the leader every 20 s, nine times, each with one erased disk | 1 | 7.1 | |
| 132 | The same on slow processors, with a narrow link, a delayed link, a slow disk and slow handshakes | 2 | 14.8 | |
| 6 | One worker every 6 s, and the leader a third as often; a tenth of the processor time | 4 | 6.7 | 7.7 |
| 6 | Those faults every 20 s, each time with a notice | 4 | 6.0 | 8.2 |
| 6 | Both of those, with a two-hundredth of the processor time | 8 | 7.4 | 346 |

The serving job's stalls did not show. PageRank stood still only on starved processors, as was supposed of the real runs; the last row's cause was not traced.
The simulator has no cold JVMs, and its jobs do not compete for cores, so this clears only the protocols. Kept graphs and k-means were not in these runs.

A second program, also not kept, ran PageRank in 24 partitions on six workers with a two-hundredth of the processor time. Without any fault it was in round 25 after 211 s, which is about 8 s a round.
With a kill every 6 s, and the leader's a third as often, two seeds still recovered from round 3 when they were stopped at about 90 s. Their 26 recoveries took 1.3 to 8.7 s each. With a kill every 20 s, the job had saved round 11 by 134 s.
So that stall is plain lack of processor time: recoveries end, but a round does not fit between two faults. These runs had no pauses or notices.
