# Three jobs on plain tables

Date: 2027-01-05. Status: standing.
`MergeQueue` is no longer in the code. [Other designs for the first two jobs](merging-objects.md) were tried later.

**The problem.** Three jobs that use tables as Piccolo meant them to be used lost to a plain loop on one thread: PageRank on tables keyed by URL, label
propagation with maps of counts, and logistic regression in many small rounds. They are now examples. The target was 1.5 times the loop's speed, as 4 workers of
4 threads on 16 cores. **All three miss it.**

These are seconds for the whole process, from one run each on a quiet 32-core VM. `bench/against-plain SCRATCH UrlRank LabelCounts SmallBatches` runs the same jobs,
but `LabelCounts` along both directions of each edge.

| Job | Plain loop | Before | After |
|---|--:|--:|--:|
| `UrlRank`, 30M links, 10 rounds | 22.1 | 45.1 | 27.2 |
| The same with `--by-site` | | | 39.2 |
| `LabelCounts`, 50M links in one direction, 10 rounds | 18.4 for both directions | 41.1 | 34.0 |
| `SmallBatches`, 500 rounds | 3.5 | 16.2 | 15.0 |

The build under "After" still counted equal updates, as described below, and its `SmallBatches` ran without the merge queue and the branch-free probing.
With the final code `UrlRank` took 26.5 s, and three rounds of `LabelCounts` in both directions took 30.6 s against 42.5. `SmallBatches` took 22.0 s, in a run
whose processors were shared with other machines, so its gain is not confirmed. Placing by site is slower here because the generated graph has a few very large sites.

## The floors

A later aim was at most three times a loop's processor time. No change to the engine can reach that while the jobs stay as they are.
These are processor seconds of all processes, from single runs of 2 workers of 2 threads on a busy machine, after [updates were batched](batched-tables.md).

| Job | Loop | Job | Allowed | A floor |
|---|--:|--:|--:|---|
| `SmallBatches` | 2.6 | 78, and 99 at 05501d78 | 7.8 | With one example in each batch it takes 16.6, for its processes and 500 cold rounds. Without those, its own arithmetic and 2 GB of TLS would leave 3 ns for each of 800M operations |
| `UrlRank`, 10M links | 7.6 | 85 | 23 | The prototype without an engine takes 164 ns to update a string, which is 18 for 110M. That leaves 5 to start, parse, and make 100M strings |
| `LabelCounts`, 10M links both ways | 2.5 | 78 | 7.5 | The same prototype takes 34 ns to update a long, which is 6.8 for 200M, before any map is made |

The loops number their keys once, and then index arrays. A job can do that too, with text ids, `sendAlong` and `Neighbours.gather`. The jobs are still 4 to 11 times above these floors.

## What was kept

- **Large heaps grow only when they must.** A fifth of `UrlRank`'s processor time went to touching new pages. G1 expands the heap when pauses exceed a share of the
  time, and scales that share down to 1% while the heap is far below half of its limit. Four executors of `LabelCounts` with 0.4 GB of live data each grew to 34 GB
  in all. With `-XX:GCTimeRatio=1` they stayed at 8 GB, and used 124 core-seconds instead of 152. Capping the young generation at 256 MB as well was worse: 25 GB
  and 136 core-seconds. The option applies above 8 GiB, so 4 GiB machines are as they were. It costs the bundled PageRank nothing: on 500M links, 10.3 and 8.9 s against
  13.4 and 9.3.
- **`Codec.mapOf` writes and reads a map directly.** It used to copy each map twice to write it, and once to read it. The bytes are the same.
- **`fetch` leaves out repeated keys** that a direct-mapped cache finds: 106 to 91 core-seconds for `SmallBatches` on a busy machine.
- **A worker's kernels share requests for large values** (`SharedReads`). A cache by key was built first. It needed much more code for values that are on their way
  or arrive in chunks, and did nothing for vectors. Sharing whole requests covers both kinds of table, but only where kernels ask for the same keys.
  `BlockProduct --size 4096 --block 512` on 16 partitions sends 0.27 GB instead of 1.08. On one machine it takes as long as before.

## What failed

These are core-seconds of `LabelCounts` on 10M links, on a busy machine.

| Option | Without | With |
|---|--:|--:|
| Count equal updates on the sender, and memoise the merge of so many copies | 99 | 106 |
| No combining on the sender, in kernels and commits | 57 | 50 |
| That, and almost none on the owner before the commit | 57 | 45 |

The guess behind the first was that most of a vertex's neighbours soon share a label. On links in one direction it gained nothing, and on both it was not compared alone. The last is the most that
combining less often could gain, and it takes memory for every update. A sender's buffer of 8 MB instead of 1 MB changed neither job on objects.

Keeping the caller's objects instead of encoding them was not built. A caller may change a value after `update`, and a merge may return its second argument and later
change it, so every value needs a copy, and the codec is the only way to make one. Folding into one decoded value for each key would also make a merge that copies take O(n^2).

What remains is spread evenly over the job's own merge, the codecs, grouping, the network and the compiler. Rounds that do little are [as they were](light-rounds.md).

## Removed

Three optimisations had been [measured only together](plain-updates.md#where-the-time-goes-now). Each was switched off in turn, for three rounds of 250M updates to
20M long keys on the quiet machine.

| Switched off | Seconds, in two runs | |
|---|---|---|
| Nothing | 6.82, 6.40 | |
| Probing four slots without a branch | 7.67, 6.78 | Kept |
| Bypassing the hot-key cache | 7.58, 5.88 | Removed |
| Queueing writes for a busy partition (`MergeQueue`) | 7.34, 6.47 | Removed. Without it `UrlRank` took 25.8 s instead of 27.2, and `LabelCounts` 35.0 instead of 34.0 |
