# Foreseeing memory

Date: 2027-01-04. Status: replaced by [sorted-rows](../decisions/sorted-rows.md).

**Problem.** Bytes for each link are not a constant: `rmat` holds about 8 and `web` 9.5, with 25 and 13 links a page, and
the peak of loading is half as much again for one and no higher for the other. Pages, and each worker's distinct
targets, are counts of distinct values, which no sample gives directly.

**Choice.** Read 64 stretches, 4M links in all. If links come in no order, extrapolate the curve of distinct ids
(`DistinctCount`). If they come source by source, scale up each stretch's own pages and extrapolate only the targets
elsewhere. Then apply the layout's bytes for each link, key and page. Reading everything would be exact, but costs as
much as the load; I did not build that.

**Wrong guesses**, each found by `bench/plan`:

- I packed links by bits, where loading packs whole bytes. The planned heap for 500M `rmat` links ran out.
- I took the greater of the local pages and the extrapolated far targets. Local pages seen once looked like endless
  novelty: `web` had 45% too many pages. Sorted input now uses each stretch's range of sources, and is within 1%.
- I counted every link of unordered input as binned. The busiest sources are not: 12M `rmat` links were 40% too high.
- The live heap of `web` seemed 19% above the plan. Nearly all of that was filler at the end of the collector's regions.

**Results**, on a seed not used for the fitting, with 2 threads a worker. "Needed" is the heap that `plan` names.

| Input | Workers | Pages | Tables | Live heap | With the needed heap | With 75% of it |
|---|---|---|---|---|---|---|
| `rmat`, 400M | 4 | -21% | -4% | -3% of 3.6 GB | runs | refused |
| `web`, 400M | 4 | 0% | +7% | +8% of 4.1 GB | runs | out of heap |
| `rmat`, 100M | 8 | -7% | +2% | -2% of 1.5 GB | runs | out of heap |
| `web`, 100M, random ids | 4 | +51% | +36% | **+29%** of 1.7 GB | runs | out of heap |

The last misses the target of 25%: with no order among the ids, the rest of a large site cannot be told from pages
that were never crawled. Only generated graphs were tried, and none on more than 8 workers. The margin for lost
workers (a third more, and at least two) is judgement, not measurement. `PlanIT` fails if the layout drifts from the
forecast by more than 25%; its components case is 18% low, from buffers of updates that are not counted.

**Relays.** Above 80 workers, [relays combine](../decisions/relays.md) values, and at first the plan left their memory out. It now
adds 4 bytes for each key that leaves a worker, and 12 for each that is distinct within a row of the grid. For 40B
`web` links on 600 workers that is 39 MB each. It errs high, since it takes every such key as relayed and every relay as
combining, and no run has checked it. The heap that `plan` names did not change for 40B links of either shape, because
the peak of loading is higher still.

## After the new layout

The tables above are for the [earlier layout](../decisions/edge-layout.md). Each kind of input now estimates itself (`InputEstimate`). A graph's
cost depends on how many edges leave their partition, which the sample gives as each edge's distance in ids over a partition's width.
Loading no longer sets the peak, since it goes in passes when memory is short. The margin for lost workers on a large cluster is
now one partition more for each, and two workers, since no survivor takes more than one.

| Input | Workers | Planned | Found |
|---|--:|---|---|
| `web`, 400M | 1 | 2.13 GB in rounds | 2.20 GB of heap after a collection |
| `web`, 80M, lines shuffled | 2 | A heap of 419 MB | Runs in 400 MiB |
| `web`, 40B | 100 | 2.2 GB each; at least 79 workers of 4 GiB, and 91 with room for losses | |

## Checked against 100 machines

`plan` advised 74 to 82 machines for a job that hardly fitted on 100. *Wrong guess: that it lacked a term for checkpoints and network buffers.* The cause was a local
variable that had been renamed to the name of a field. Every external edge was then taken to come from a hub, so no bins were counted: 0.4 GB on each worker.
The tests' tolerance of 25% had hidden it. `PlanIT` now also plans the main job.

| 40B `web` edges on 100 workers | Planned before | Planned after | Reported by the workers |
|---|--:|--:|--:|
| The edges and their buffers, GB | 128 | 165 | 178 |
| The table of ranks, GB | 60 | 60 | 51, and 12 more during a checkpoint |
| Heap for each worker, GB | 2.3 | 2.8 | 2.8 on the fullest, before a checkpoint |
| Workers of 4 GiB: the fewest, and with room for losses | 71, 82 | 90, 98 | 100 survived the loss of two |

The fullest worker held a tenth more than the mean, so the allowance for uneven shares and the collector went from 12 to 18%. The plan still finds too few distinct
targets, 15M a worker for about 21M. With bins of 4 bytes an edge it foresees 209 GB of tables, and the workers reported 209; but its figure includes 8 GB for a checkpoint, and theirs does not.
The advice is now 84 and 92. No run has tried fewer than 98.
