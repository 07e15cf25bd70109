# Text ids by an external sort

Date: 2027-01-05. Status: the order of ids and the treatment of saved graphs stand. [Names in buckets](names-in-buckets.md) replaces the steps and the recovery.

## The problem

The [first dictionary](../replaced/text-ids.md) kept everything on the heap: the names twice, and every split as numbers. A machine of 4 GiB held 67M links.
The main job has 400M links and 30M pages on each of 100 such machines, and should take at most twice as long as with numbers. That leaves about
250 s a machine. Results must also be the same on any cluster, labels and ties included, and a saved graph with its changes must give the bits of a run from scratch.

## Two designs, by estimate

Only the second was built. The figures are for one slow core, with a quarter of the links leaving their site, and 12 ns for a byte sent.
Both pay about 90 s to decompress, parse and look up 430M names in a table that holds a chunk of the input.

| | Number pages where they are listed; a hash-partitioned directory of fingerprints | Number pages in the order of their names; an external sort |
|---|---|---|
| Sent | 30M pages and 60M foreign targets, 16 bytes out and 5 back: 23 s. The names of pages that nobody lists must follow, at up to 70 bytes: 10 to 15 s | 90M names of about 42 bytes front-coded, and 1.5 bytes back: 47 s |
| Processor | A keyed 128-bit hash of 90M names, and a directory probe for each: 20 s | Sorting and merging 90M names: 40 s |
| In all | About 145 s | About 180 s |
| Shuffled pairs, or a site that spans splits | Need a second mechanism, which groups them first | The same code |
| A page that no row lists, which is up to 60% of them | Is numbered by the directory, far from its site, unless it is treated apart | Is next to its site |
| Labels and ties | Depend on the splits, so `components` and `cdlp` would have to compare names | Follow from the names |
| A death | The numbering must be recorded or rebuilt in the same splits | Any worker can rebuild any part |
| A saved graph with changes | New pages go at the end, so the order differs from that of a run from scratch | The map from old numbers to new ascends, so saved rows stay sorted |
| Two pages merged | With odds of 2^-65 | Never |

The sort is about a quarter slower and within the budget, and it makes five requirements true without code of their own. `DictionaryLoader` lists its steps.

## Choices within it

- **Shards pull from the readers' files.** Pushing would write every name to disk a second time. The price is a merge of every chunk in the cluster,
  about 4,000 in the main job. Offset-value codes make each of its 12 comparisons a name an integer one, and front coding supplies them for nothing,
  so there is no galloping over long presorted stretches.
- **Nothing is replicated.** Chunks stay on their readers' disks. After a death the lost range of keys is cut again among all survivors, by the
  code that cut the whole range at first. The shards' bounds are therefore not recorded either.
- **`harmonic` hashes the name, not the number.** A page that changes have dropped from a saved graph leaves a gap in the numbers, as only the merged rows
  show that nothing mentions it. Closing the gaps would take a second pass over all rows. Every other result depends only on the order.
- **Common Crawl's lists of names** go through the same sort, with the vertex's number in front of each name as its key.

## Saved graphs

A saved graph's names are one more sorted run in the merge, which shards read straight from the store, in blocks of 8 MiB. Its rows keep the numbers of the job that saved them.

| To give those rows the ids of this load | Why not, or at what cost |
|---|---|
| Send each row's names through chunks again | That is the first night's load without the parsing |
| Shift the old numbers left, and put new names in the gaps | No map is needed, but a new site of a million pages adds 20 bits to every id, and so to every difference that is stored or sent |
| **Every worker holds the places where old and new numbers move apart** (`StepFunction`) | 5 bytes for each, and 3 ns an edge as profiled on a graph of 8M pages. At 3B pages, far targets will miss the cache |

`--by host` applies after the changes, which replace the rows of pages, so a reader cannot group. Spelling the merged rows out as URLs again would need a lookup for each
far target: by estimate 300 s in the main job, more than reading the crawl. Instead, the same kind of function gives each page its host's id (`Groups`). On 120M links that loaded
in 6.1 s, against 9.0 s from the text, in single runs on a busy machine.

## Measurements

400M `crawl` links (25M pages, a quarter of the links leaving their site) in zstd files. Four workers of one thread and `--memory 3g` shared four cores of a quiet machine, at 4d0fd952.
30 rounds of PageRank with Parquet output and a checkpoint every 5. Three runs each, in turn.

`generate graph --shape crawl --links 400M --seed 8117 --non-local 0.25 --largest-site 0.03 --dangling-pages 0.3 --dangling-links 0.15 --compression zstd --files 64 [--ids urls --rows [--refetched 0.03]]`

| Seconds | Load | Whole job |
|---|---|---|
| Numbered pairs, 1.8 GB | 15.1, 16.2, 15.1 | 32.3, 34.7, 32.0 |
| Rows of URLs, 5.6 GB | 65.2, 68.1, 65.3 | 86.7, 91.2, 87.6 |
| The saved graph, 1.2 GB, with 3% of its pages changed | 18.6, 18.2, 18.4 | 40.5, 39.4, 40.9 |

Both targets are missed at this size: URLs take 2.7 times as long as numbers, not 2, and the next night loads in 28% of the time, not 25%. URLs add 550 ns a link to the job, or 220 s at 400M links a machine,
where the estimate above was 180 s. Rounds on four workers are much cheaper than on a hundred, so the ratios there remain to be measured. The next night's load is within 3.3 s of
that of numbered pairs, so little of it is the names'.

A profile of 120M links gave, in ns a link: zstd 80, parsing 35, looking names up in the chunk 93, sorting and writing chunks 78, merging 11, and translating rows 17.

## What failed

- Sorting a chunk's names one level at a time, as the first dictionary did in its small shards, missed the cache at every level. Depth first, with names prefetched
  in groups, took the sorting and writing of chunks from 123 to 78 ns a link.
- Requests that overtake a step's command go to the step before. A worker answered nothing while it made its next step, and a scan's requests could reach the dictionary.
  Real processes found the first, and the simulator now catches the second.
- Giving faster readers larger shards was written and removed: there was no measurement to justify it.
- Sampling the first key of each block, which the index has in memory, gave one shard nearly everything when chunks had only a block or two: a block's
  first key is its least. Samples are now read from the blocks.
