# One load: sorted rows in local files

Date: 2027-01-05. Status: standing. Replaces [graph-loading](../replaced/graph-loading.md), [loading-on-uneven-machines](../replaced/loading-on-uneven-machines.md) and [plan](../replaced/plan.md).

**The problem.** The old load held packed edges on the heap, and had passes, heap fractions and a chunk pool to squeeze them in. A crawl of 40B links still ran
out of memory on 100 machines. The driver also sampled the input for 9 to 13 s before any worker began.

**The design** is an external sort, which sorted input skips ([the steps](../../docs/architecture.md#one-load)). The input is read once, whatever its size.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Order of a row's targets | None, until a graph is saved | Sorted | The builder does not need it, and sorting every row was estimated to cost more than the bytes that it saves |
| Numbers in a block | Stream VByte | Varints | No branch for each number. Not timed against varints |
| Moving rows | Pushed to the owner's disk | Pulled while building | The builder reads its rows twice, and messages take the grid's two hops where requests would need all pairs of workers |
| Runs | None are remembered: each block has its first and last source | An index of runs | Messages arrive in any order, and a merge that opens blocks by their first source needs no more |
| Ranges of a partition | One | Several | A worker keeps up to three quarters as many stretches of splits as it has partitions. In a test with 100 workers and 6 scattered files each, under 10% of the rows move; with 12, under 35% |
| Cutting ranges | From samples taken while writing blocks | From the blocks' indexes | All runs of shuffled input have their block boundaries at the same quantiles, which is too coarse for thousands of partitions |

**Cost.** An edge costs 1, and 5 if it leaves its partition: in a profile of building 400M `crawl` links on a one-core VM such an edge took about 3.5 times as long, and rounds
must bin it too. Each vertex that a worker's rows mention costs 8 at that vertex and 8 at a source that mentions it. So a far target counts for its sender and its receiver, and
needs no count across workers. The ranges for a scaled-down `crawl` on 94 workers were scored by a model of each phase's time. The cost of external edges saved 5% of the job, a mention's
cost from 4 to 30 changed it by under 2%, and 4 to 8% of the rows moved. The slowest worker's rounds stay about 1.3 times the mean. It owns part of the largest site, and giving away a
third of its rows hardly reduces its distinct targets, which a cost that adds up cannot express.

**Shares.** The first rule was that a worker which claimed more splits keeps more, up to 1.2 times the mean. It failed both ways. On 16 similar VMs the busiest worker received
1.25 times the median, against 1.1 before, as chance in the claims became an imbalance in every round. On 100 uneven ones a worker waited 40 s for others' builds; probably slow machines
had kept too much, since only a split's holders can steal it. Shares by the rate at which each worker read, with the old load's limits, came next (dc5147e0). On 3.2B `crawl` links and 16 VMs the job took 125.5 s
with them and 130.1 s without, in single runs whose difference was within the machines' drift; a second run with them took 134 s. That shows no gain of 5%, so they were removed, and shares are even.
If memory is short, vertices weigh more until every worker's
tables fit with room to take over lost partitions, since a crawl's links per page vary severalfold.

## Shuffled input was slower, and what helped

Processor seconds of one executor with four threads, for the load, one round and the output, on a busy shared machine:

| | Old load | First version | With the changes below |
|---|--:|--:|--:|
| `rmat`, 150M links | 41 | 61 | 57 |
| `web`, hashed and shuffled, 100M | 44 | 67 | 61 |
| `web`, sorted, 200M | 35 | 46 | 46 |

The later columns include the new layout, which is built through files too.

- The first version sorted row numbers and then gathered the rows, with two dependent cache misses for each edge. Short rows are now sorted as pairs, by their most
  significant digit first: 10 ns an edge for a million of them, against 18. The merge's windows fit the cache, and take 2 to 5 ns.
- The builder's two passes each merged the runs. Short rows are now merged once, into new blocks, and the first pass skips the targets.
- The first blocks stay on the heap, up to a fifth of it.

On 100 one-core VMs, the first version loaded 500M `rmat` links in 22 s on fresh JVMs and 12 s on warm ones, against 8.3 and 6.6. With 5M links a worker, much of that was the JIT, which
compiled each method with several loops once for each loop, and fresh memory for every partition's merge. Those loops now have methods of their own, and merges share their buffers.

On a quiet 32-core machine, PageRank with 4 workers of 4 threads, text input and `--checkpoint-every 5`; seconds, medians of three runs in turn:

| | Load, ab46c19e | Load, 1232150e | Job, ab46c19e | Job, 1232150e |
|---|--:|--:|--:|--:|
| `web`, 5M links | 0.74 | 0.84 | 1.79 | 1.70 |
| `web`, 300M | 2.57 | 2.85 | 6.74 | 6.65 |
| `rmat`, 300M | 3.94 | 6.41 | 8.79 | 10.88 |
| `web`, hashed and shuffled, 100M | 3.36 | 4.59 | 6.43 | 7.26 |

So shuffled input misses the limit of 5%. On 16 one-core VMs, 2.4B sorted `web` links load in 30.3 s against 29.8: no faster.

A later profile of 150M `rmat` links, with 2 workers of 2 threads on a busy machine, had 18 to 24 processor seconds in the load's own code, with the generator. The first sort took 3 to 4 of them, and the merge
about as many. Four small changes were tried, in one or two paired runs each. None saves 5% of the job, and none was kept:

| Change | The load's processor time |
|---|---|
| Runs of a half (with smaller windows) or a quarter of the size, on 100M links | -3% and +3%: the merge loses what the sort gains |
| Windows of twice the size | +2 to +6% |
| Growing the sort's buffer in one step | 0 to -4% |
| A first block of random size in each run, so that the merge's windows are even | -2 to -7% |

With 8 one-thread workers, 1,600 partitions and 40M links, the JIT took twice as long as the load's code.

A wrong guess: that sorted rows would make the builder cheaper by as much as the sort costs. The old load distributed shuffled edges once and never sorted them whole.

## Memory

One worker of four threads gives bit-identical ranks with `--memory 1500m` and with 12g, on 500M `web` links and on 200M shuffled ones with hashed ids.

Dividing a quarter of the heap among all threads did not bound the load. With 128 threads and 256 MB a block held 85 edges, and the heap lists every block. Only one thread
for each 32 MiB now sorts or builds. A merge of weighted rows also took twice its share, and the shares of the rows, the sorting and the layout added up to more than
the heap, so the layout now gets only what the others leave. `import` of 6M `crawl` links with 32 threads and 384 MB held 334 MB after a full collection, and now holds 189.
The buffers are half as large where a thread has less than 1.5 GiB, which cost 3% of the load's processor time for 150M `rmat` links on 2 workers with 4 threads and `--memory 2g`.

`plan` now multiplies vertices by the bytes that `run` checks. Only the count of vertices is estimated. Extrapolating from a sample gave 17.6B pages for a crawl of 3B
with URLs, because the targets within a huge site look like new pages. For input that comes source by source, it now counts the sources and assumes 1.6 vertices for each, unless ids are dense: 2.4B there,
and from 19% too few to 31% too many on three other graphs.
