# Rounds that workers repeat by themselves

Date: 2027-01-08. Status: standing.

**The problem.** An empty round took 1.5 ms when warm, in five network hops and about twenty wake-ups, with no one large cost. Peeling and searches take thousands of such rounds. The aim was 0.3 ms.

| Option | Hops | |
|---|--:|---|
| The root of the tree sends the next command itself | 3 | Not built. A bare barrier of three hops takes 0.15 ms, which left too little |
| A second exchange, of reports, after each commit | 2 | Not built |
| **Votes travel with the round's last batches** | 1 | Chosen. An aggregate is known once the kernels have returned |

The price is that a worker may begin a round before another has committed the last. Its batches wait in the receiver's `InputChannel`, and its reads carry a count and wait in `RemoteReads`.
`PlantedBugsTest` removes that wait, and the simulator catches it. A series ends after 100 ms, so the leader, checkpoints and moves see only a longer step. Where it ends depends on the clock,
so the program's history has one entry for all rounds of a `repeat`. Each round's magnitudes are reported, so exact sums are checked as before.

These are mean milliseconds a round in each fifth of a run of `bench/tables/LightRounds.java`, with 2 workers of 2 threads and TLS on four cores of a busy VM. Each is one run.

| | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| 5,000 empty rounds in the program | 4.05 | 1.93 | 1.56 | 1.26 | 1.25 |
| 25,000 with `repeat` | 0.55 | 0.32 | 0.25 | 0.23 | 0.25 |
| The same with 10 updates from each partition | 0.68 | 0.42 | 0.57 | 0.76 | 0.67 |
| 35,000 of those | 0.86 | 0.52 | 0.34 | 0.32 | 0.25 |

## What is left

- Every worker sends a vote to every other, through the relays above 128 workers. That has not been timed on a large cluster.
- Of the bundled jobs, only `kcore` uses it.
