# A night from Python: sets of seeds, frames and anchor text

Date: 2027-01-08. Status: standing. It misses two aims.

## The problem

A team's night is about a dozen rankings, and in 0.1.0 each loaded the graph and spelt every URL. The aims were a night five times as fast, with no Java, and eight sets of seeds in three times the time of one.

## Sets of seeds

The number of sets decides the width of a table and the output's columns, which a job declares before it reads anything.

| Option | Why, or why not |
|---|---|
| The user names the sets | `--seed-set` allows it, but a file should be enough |
| Every process reads the file while it declares | A thousand readers, who might disagree |
| A table of a fixed width | A job with one set would need eight times the memory |
| **The driver reads it once, at admission, and the names are recorded with the job** | `Options.inferredTexts`. They are kept apart from the given arguments, which `--attach` compares |

A round of eight took 480 ms against 47 for one, on 100M links and four busy cores. Loading rows ahead made that about 320, and adding a piece's rows in registers perhaps 270. A block's rows take 4 MB, where its single values fit in a core's cache.

*What failed.* An independent check found that a file with one set saved `trust` and not `trust_SET`, and that the sets `a-b` and `a_b` traded names. A column's name now depends on its own set alone.

## Frames

A frame is written as Parquet where the cluster can read it. Sending it as the job's jar would have needed no shared directory, but a jar gets new processes, without the graph in memory. Arguments must fit in one record of the metadata store.
A pandas series of integers may hold ids or weights. Guessing by its index took `value_counts()` for ids, so a doubtful one is refused.

`top` finds its threshold by radix selection, so that no aggregate grows with the count. Results return as a published table, since that is the one way from workers to a client.

## Anchor text

Keeping text in a graph's rows would have burdened every load. `inlinks --anchor` reads the input again under the same filters, and sends the texts to their targets through a mailbox, which sorts and spills. It was not timed.

## Figures

`bench/night/run`, on 500M links of `sites` with URLs and 16 quiet cores, with two workers. These are single runs. The sampled scores agree to ten digits, and the sampled backlinks in their length.
In 0.1.0 each ranking is published as a table of its own, and the formulas and backlinks are two jobs in Java.

| Seconds | 0.1.0 | Now |
|---|--:|--:|
| Import | 50 | 33 |
| PageRank, and eight sets | 219 | 30 |
| Spam mass and a ranking of one's own; now also two calls of `top` | 43 | 13 |
| Publishing all signals together | | 45 |
| Hosts | 11 | 5 |
| Backlinks | 85 | 46 |
| **The night** | **409** | **176 (2.3 times as fast)** |

Eight sets took 22.9, 24.7 and 22.4 s, and one 6.3, 6.3 and 5.7: **3.6 times**.

Afterwards, publishing learnt to use spare heap and larger chunks, backlinks to spell larger batches, and rows got the two changes above. At 100M links on four busy cores the night went from 102 to 78 s, and eight sets take 4.1 times as long as one, which became faster too.
A second run at 500M links, on a disturbed machine, passed its limit of 420 s for the night and its parts, which had taken 400. Its output was lost, so those changes are unproven at that size.

## What is left

- Half of the night is two published tables. Their URLs are shuffled, sorted and copied uncompressed. A table in the order of the ids, with an index of hashes, would have a third of the bytes.
- Smaller blocks of sources for rows.
- Anchor text with a kept graph, `--latest-by` or `--redirects`.
- Frames have been staged only in local directories, and never at a URI.
