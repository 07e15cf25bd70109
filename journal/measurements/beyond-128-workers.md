# Tasks, shortcuts and moves on 144 real machines

Date: 2027-01-08. Status: standing.

**The question.** The load of tasks and the balancer have run on 16 real workers at most, and [shortcuts](../decisions/shortcuts.md), which begin above 128, on none. Do they hold where relays are in use, and what do they cost
beside 05501d78? One machine cannot say, since 144 workers on 32 cores wait for the processor and never for the network or the leader. The answer is needed before 1,000 machines are paid for.

The smallest cluster with relays that keeps them after a death has about 144 one-core workers, three controllers and a head.

**The answer.** They hold, and shortcuts open. But the load was slower than that of 05501d78, and leaving out slow workers cost more than it gained.

```sh
kit/rig ... --seed 7311 run a rmat rmat empty sites.parquet:9600M crawl.parquet:9600M+death
```

Each worker has 67M links, as with 40B on 600. These hosts were busy: up to ten VMs at a time got under a quarter of a core. All rows are single runs on the same VMs, but for one that was lost before the last build.

| Input | Build | Whole job | Load | Round | Checkpoint | Moves | Other |
|---|---|--:|--:|--:|--:|---|---|
| 500M `rmat` links, fresh | 05501d78 | 65.5 | 21.3 | 0.68 | 0.33 | 4, 3 | |
| | c052e004 | 69.8 | 39.1 | 0.53 | 0.33 | 16, in the load | |
| The same, warm | 05501d78 | 42.6 | 9.1 | 0.65 | 0.36 | 3, 2 | |
| | c052e004 | 54.6 | 22.0 | 0.73 | 0.23 | 16, in the load; 5 | |
| 9.6B `crawl` links, a death | c052e004 | 228 | 56 | 2.86 | 1.03 | 13 | Recovery 32 |
| 9.6B `sites` links, as URLs | 05501d78 | Cut off in its output, at 330 | 156 | 0.85 | 0.76 | 119 | |
| | c052e004 | Cut off in round 10, at 300 | 282 | 1.27 | 1.27 | 70, in the load | |
| | e073c330 | 317 | 185 | 0.91 | 0.79 | 20; 45 after the last round | Output 31 |

Only the last output was read back: 818,815,308 URLs, whose ranks add up to 1, with the hash 5821ee604c72daa8. An empty round took 111 ms.

What the logs showed:

- **Fetches between stages went through relays,** a few at a time. A worker's one thread waited for 37 of the merge's 55 s, 11 of the 14 in which it numbered rows, and 23 of the 27 in which it built partitions.
- **After its second disturbance a job copied all partitions, and waited for that:** 23 of the 32 s of the recovery, and 26 of the 45 s of the last move.
- **Leaving out slow workers** cut a step of the load short, and read their input again although they were alive.
- The driver listed 18,432 files again in every epoch, and a dozen light steps took 5 s together.

**The second question,** after changes for each of those: is the load now faster than that of 05501d78 on such a cluster? It needs the same size, and both builds.

**Yes for URLs, by 1.5 times.** These are single runs on another set of 144, with 32 files a worker in place of 128. Both builds gave the same bits, and the hash above.

| Input | Build | Whole job | Load | Round | Checkpoint | Moves | Output | Idle | MB that a worker sent |
|---|---|--:|--:|--:|--:|---|--:|--:|--:|
| 500M `rmat` links, fresh | 05501d78 | 62.9 | 20.8 | 0.77 | 0.40 | 4 | 8.5 | | |
| | 905153cc | 63.8 | 19.4 | 0.60 | 0.30 | 3, 2 | 12.5 | 56% | 153 |
| The same, warm | 905153cc | 41.6 | 10.5 | 0.59 | 0.21 | 1 | 10.0 | 61% | 135 |
| 9.6B `sites` links, as URLs | 05501d78 | 316 | 142 | 0.87 | 0.66 | 104 | 36 | 32% | 3,072 |
| | 905153cc | **197** | **96** | 1.29 | 1.00 | 25 | 29 | 45% | 1,331 |

Two thirds of the whole job's gain is in the move. The changes were not timed one by one here.

Still slower than before: the small output, because of [receipts](../decisions/output-as-tasks.md), and the rounds on URLs. In those the mean worker computed as long and was idle for longer, which slow VMs may explain.
The move of 25 s came at round 26, and read input again. Receipts and that move have been changed since, and not timed.
