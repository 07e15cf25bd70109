# A checkpoint beside its floor

Date: 2027-01-08. Status: standing.

**The problem.** PageRank's checkpoint took 1.4 to 2.3 rounds, and should take at most 0.6. On 16 real machines it had become slower than in 05501d78: 1.56 s against 1.13.
**The aim is missed.** On one machine the disk alone needs 0.8 to 1.4 rounds for the bytes, so it cannot be met there without fewer bytes.

## The timeline

`perf` sampled four cores of a busy machine, in steps of 25 ms. They ran four one-thread workers and three controllers, on 200M `web` links. A checkpoint holds 57 MB, sends 85 and writes 142.
These are milliseconds of processor time in all executors, after the changes below.

| | The first checkpoint, until the next round starts | The fourth | A bare loop |
|---|--:|--:|--:|
| Packing, checksum, cutting into stripes | 420 | 170 | 50 |
| TLS, sockets and messages, at both ends | 310 | 315 | 85 |
| Writing and syncing | about 100 | 110 | 10 |
| The optimising compiler | 455 | about 90 | |

No step waits for a timer, and each file is synced once, with its directory. By default a job of 30 rounds saves about twice, so **the first checkpoint is the one that users see.**
Before the changes it also spent about 500 ms in the collector, nearly all of it touching fresh pages: for the packed bytes, for up to 48 MiB of queued chunks, and for the baseline of the differences.
That may be why real machines became slower, since they paid for a baseline and hardly used it. It was not checked there.

## Options

Milliseconds on the same four cores. The first two rows ran in turn, three times; the others are single runs, and each adds to the one before.

| Option | The first checkpoint | The median | Outcome |
|---|---|---|---|
| [Differences](../replaced/checkpoint-differences.md) | 889, 949, 889 | 272, 277, 280 | Removed |
| **Whole values** | 585, 874, 594 | 267, 272, 256 | Kept. On 300M `sites` links the medians were 269, 426 and 245, against 226, 295 and 261 |
| **Pack while sending, and keep the bytes only if a round ends first** | 678 | 245 | Kept on one thread, for its memory. With more threads the round always ends first and would pack everything again, so they pack ahead as before |
| **Run far ahead only of a lagging holder**, and answer every fourth append | 718 | 258 | The first is kept: the collector left the first checkpoint's profile. The second (d7723138) was removed, as it made holders on narrow links look silent |
| A lower priority for kernels' threads | | | Not built. On a shared machine they would lose to every other program too |
| Two parities, and no whole copy on the writer | | | Not built. With six holders it writes 1.5 times the bytes in place of 2.25, but sends as many, and every restore would fetch |

## Against 05501d78

`bench/graph/rounds` on 16 cores of a quiet machine, in turn, with e073c330. That build still packed while sending on four threads, and answered every fourth append. Later checkpoints are given as the median of four.

| Milliseconds | Build | Round | First checkpoint | Later ones | The disk alone |
|---|---|---|---|---|---|
| 400M `web` links, one thread | 05501d78 | 175, 193, 173 | 358, 363, 328 | 210, 221, 203 | 92, 180, 167 |
| | e073c330 | 181, 171, 167 | 299, 309, 269 | 173, 178, 162 | 163, 146, 135 |
| 500M `crawl`, four threads | 05501d78 | 196, 159, 197 | 534, 529, 601 | 358, 290, 367 | 155, 140, 177 |
| | e073c330 | 174, 170, 184 | 618, 504, 529 | 323, 318, 352 | 189, 245, 170 |
| 250M `rmat`, four threads | 05501d78 | 78, 95, 84 | 173, 225, 205 | 98, 122, 115 | 35, 39, 38 |
| | e073c330 | 93, 70, 81 | 216, 192, 180 | 120, 89, 99 | 50, 43, 42 |
| 800M `sites`, four threads | e073c330 | 113, 118, 98 | 356, 378, 279 | 255, 261, 201 | 118, 144, 89 |

## What is left

- Only fewer bytes can reach the aim. On `sites`, about 7 bits of each source's 40 are the bitmap of sources and the blocks' heads, by arithmetic. Storing sources first would save most of those.
- A worker of four threads has one thread for the network, and its next round starts as soon as half a core is idle. Neither more such threads nor a longer wait has been timed.
- Packing runs several times slower until it is compiled, which is most of a small first checkpoint.
