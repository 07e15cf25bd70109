# URLs as ids

Date: 2027-01-05. Status: replaced by [text-ids-on-disk](../decisions/text-ids-on-disk.md).

## The problem

A crawler writes pairs of URLs, and Tessera took only numbers. Hashing the URLs loses the site, and with it the locality
of nine links in ten: on 90 machines the job took 4.4 times as long. Among 3 billion pages, two would also share a 64-bit
hash about one time in five. So ids have to come from an exact dictionary, in an order that keeps a site together.

Two constraints shaped the design. With 67M edges on a machine of 4 GiB, the text is 9 GB, and if its lines are shuffled
nearly every name that a machine reads is new to it. And the order of a crawl's sites has nothing to do with the order of
reversed hosts, so every split feeds every partition: rebuilding a lost partition from the splits that fed it, as is
done for numbers, would read the whole input again.

## The design

`DictionaryLoader` has the protocol. Readers deduplicate names in chunks, and send each chunk's distinct names to
range-partitioned shards. A shard's worker deduplicates as they arrive, sorts, and returns ranks. An id is a name's position
among all names, so it does not depend on the cluster, the splits or the shards' bounds.

These choices were made by estimate. Only the option in the second column was built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What travels | Names, and 4 bytes back for each | Whole edges to their source's shard: a quarter fewer bytes if shuffled, but about three times as many if grouped, and a second exchange for targets on other hosts |
| The shards' bounds | Read until a third of the heap is full, and sample that and the heads of unread splits | Heads of files alone: a few large compressed files of a sorted crawl would show a few sites. A sampling pass: reading is the largest cost |
| Where duplicates go | A hash table at the shard, sorted once at the end | Sorted runs from the readers, merged at the shard: shuffled runs hardly shrink, so they would not fit |
| Edges after a death | Readers keep their splits as numbers, at 3 to 7 bytes an edge | Copies on other machines: traffic in every load for a rare event |
| Names after a death | The copy that output needs, at the vertices' owner, is also the second replica | Readers keep their names: 4 GB a machine if shuffled |
| Both replicas lost | Load the dictionary again. The ids are the same, so edges and checkpoints stay valid | Rebuild just those shards: it still reads everything, and adds a third mode to the protocol |

## Measurements

200M `web` edges, 28 GB as URLs, on 16 cores of a quiet machine, with 4 workers of 4 threads, TLS and a checkpoint every 5
rounds: `bench/pagerank/run WORK 7341 --links 200M --keep web urls urls-shuffled`. Two versions took turns, three runs each.
All 18 outputs had the same bits.

| Seconds | Whole job | Load | Median round | Workers' peak, GB |
|---|---|---|---|---|
| **Large chunks** (kept): numbers | 7.6, 6.6, 6.3 | 2.4, 2.2, 2.3 | 0.086, 0.073, 0.061 | 4.6 |
| URLs | 20.5, 14.5, 13.3 | 12.9, 9.2, 8.4 | 0.084, 0.085, 0.073 | 11.1 |
| Shuffled URLs | 33.5, 26.6, 26.0 | 28.2, 21.6, 21.1 | 0.075, 0.077, 0.073 | 16.5 |
| **A chunk ends with its host**: numbers | 6.5, 6.4, 7.0 | 2.2, 2.2, 2.4 | 0.069, 0.067, 0.074 | 4.7 |
| URLs | 14.4, 13.8, 13.3 | 9.2, 8.6, 8.2 | 0.078, 0.077, 0.079 | 12.0 |
| Shuffled URLs | 27.7, 27.0, 26.3 | 22.6, 22.0, 21.3 | 0.078, 0.076, 0.078 | 17.5 |

The first run of each case came straight after its input was written. By medians, URLs take 2.2 times as long as numbers and
shuffled URLs 4.1 times; the aims were 2 and 4. A round takes 1.15 and 1.03 times as long, where the aim was 1.05. The second
version also compared names a word at a time. That was kept, although the gain showed only in a noisy microbenchmark
(105 to 116 ns a name against 133 to 146). The final combination was not timed again.

On a busy machine, single runs:

- 67M edges on each of two workers, with one core and a heap of 2,900 MB. From zstd, the load took 41 s against 11 for
  numbers, and the whole job 64 s against 26. A fifth of the load was zstd and a quarter the hash tables. With generated
  input, the heap held at most 1.5 GB after a collection, and 2.3 GB when the lines were shuffled. That load took 127 s.
- One of ten workers killed, with 134M edges from zstd: the recovery took 2.5 s, against 1.1 for numbers and 16 for the load.
- On that input, `plan` foresaw 1.8 GB of tables, and the workers held 1.5 GB.

Spark numbers the distinct URLs, joins the edges with them twice, runs GraphX, and joins the ranks back (`bench/spark`).
At 200M edges it failed after about five minutes, with a heap of 62 GB and 47 GB of free disk. The cause was not recorded, and its
shuffle files are the likely one. At 40M edges, on 10 cores of a busy machine, one run took 176.5 s, between two runs of Tessera
that took 11.3 and 10.1 s: about 16 times as long. Its load took 59 s and a round 3.1 s, against 6.4 and 0.06.

**The largest size that Spark was seen to finish is 120M edges**, with that heap, on 16 cores of a quiet machine at 8aaa099c. It took 274.7 s, between two runs of Tessera
that took 16.8 and 12.8: 16 to 21 times as long. Its load took 95 s and a round 4.6 s. Sizes between 120M and 200M were not tried. Just before, numbers took 6.1 s and
shuffled URLs 28.0, so URLs took 2.8 and 2.1 times as long, and shuffled ones 4.6; the first runs overlapped with compiling the Spark program. All answers were checked.
`bench/pagerank/run WORK 74903 --links 120M --repeats 1 --keep web urls urls-shuffled urls-spark urls`.

## What failed, and wrong guesses

- **Ending a chunk when the sources move to another host** (commit 5e77082) was meant to keep the hash table in the cache.
  It gained nothing, and took more memory, because popular targets were then sent once for each small chunk. Most of the
  misses seem to be in the large sites, which need a large table anyway.
- **Keeping shuffled names up to the full budget** before choosing bounds cost page faults and collections, and a little of a
  shuffled input is already a fair sample. Such chunks now count 16 times. With a faster reversal of hosts, that took the load of
  40M shuffled edges from 13 to 15 s down to 11 s, on a busy machine.
- **`plan` first foresaw 1.28 billion vertices for 462 million.** A sample from the middle of a large site sees its other pages as
  pages that nobody crawled. Counting only the sites that a sample holds whole gave 466 million. For shuffled lines it
  still extrapolates, and gave 361 million.

## Left to do

A death during the first load starts it again, as it does for numbers, but here the load is two thirds of the job. Names and
kept splits could go to disk. Shuffled input sends every name across the network twice on a grid, uncompressed but for
front coding.
