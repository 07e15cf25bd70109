# Text ids by an external sort

Date: 2027-01-05. Status: standing.

## The problem

The [first dictionary](text-ids.md) kept everything on the heap: the names twice, and every split as numbers. A machine of 4 GiB held 67M links.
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

## What failed

- Sampling the first key of each block, which the index has in memory, gave one shard nearly everything when chunks had only a block or two: a block's
  first key is its least. Samples are now read from the blocks.
