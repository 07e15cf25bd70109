# Figures of the releases before 0.4.0

Date: 2027-01-10. Status: standing.

These stood in the manual, which now has only those of the current release. Where no version is named, a figure is of a build before 0.2.0.

## PageRank

These are seconds for the whole process: 30 rounds from files to Parquet, with TLS and a checkpoint every 5 rounds, on 4 workers of 4 threads. The versions [ran in turn](e82d75b0-on-16-cores.md) on 16 cores of a quiet AMD EPYC VM, and their ranks were bit-identical.

| Input | Links | 0.2.0 | 0.1.0 |
|---|--:|--:|--:|
| `sites`, as zstd rows of URLs | 500M | 20.9, 20.6, 21.4 | 35.3, 32.1, 36.0 |
| `crawl`, as zstd rows of URLs | 500M | 28.6, 33.5, 31.3 | 41.0, 42.1, 43.3 |
| `crawl`, as zstd pairs of numbers | 500M | 12.6, 13.9, 13.7 | 15.0, 12.5, 14.6 |
| `sites`, as lists of URLs in Parquet | 250M | 15.1 | 24.8 |

```sh
tessera generate graph --shape sites --links 500M --seed 81431 --ids urls --rows --compression zstd --output sites
taskset -c 0-15 tessera run pagerank --input sites --ids text --rows --workers 4 --threads 4 \
    --checkpoint-every 5 --output-format parquet --output ranks
```

Shuffled lines with hashed ids take about twice as long as sorted ones, and so does a graph whose edges fit neither the heap nor the page cache. [Those measurements](one-machine-before-the-first-release.md) are of builds before 0.1.0.

## Tables

The figures in this section are of builds before 0.1.0. [What operations cost](../../docs/costs.md) has those of single updates and fetches.

| On the same kind of machine | Time | Command |
|---|--:|---|
| A round of 500M updates to 40M random long keys | 3.9 s | `bench/updates/run longs SCRATCH` |
| A round of 100M updates to 10M string keys | 3.7 s | `bench/updates/run strings SCRATCH` |
| A round of PageRank by plain `update`, on `web` with 500M edges | 1.0 s | `bench/updates/run plain SCRATCH --input GRAPH` |
| `components` as a whole process, on `web` with 200M edges and hashed ids | 12.8 s | `bench/updates/run components SCRATCH --input GRAPH` |
| A light round, as in `paths` on a road grid | 4 to 5 ms | `bench/jobs/run WORK roads` |
| 99% of 100,000 lookups a second in a published table of 40M keys (one run) | 7.3 ms | `bench/published/run SCRATCH` |
| A million lookups in that table, in batches (one run) | 0.3 s | The same |

The other jobs and examples, as whole processes on 16 cores, in one run each (`bench/against-plain SCRATCH`):

| Job | Input | Time | Times as fast as a plain loop on one thread |
|---|---|--:|--:|
| `bfs` | `web`, 200M edges | 4.9 s | 5 |
| `cdlp` | The same | 14.3 s | 5 |
| `lcc` | The same | 23.7 s | 2 |
| HITS | The same | 14.2 s | 4 |
| `harmonic` | `web`, 100M edges | 12.6 s | 6 |
| PageRank for 16 topics | `web`, 40M edges | 10.7 s | 5 |
| `wordcount` | 400M words | 10.5 s | 5 |
| Inverted index | 100M words | 11.2 s | 5 |
| Block matrix product | Side 8,192 | 10.8 s | 5 |
| Logistic regression | 300 batches of 1M examples | 45.1 s | 1 |

The ratios are [estimates](../decisions/graph-jobs.md#measurements), and were lower on a busy machine. `wordcount` was 2.6 to 3.0 times as fast as Spark SQL, and `cdlp` on 10M
edges 20 times as fast as GraphX.

[What operations cost](../../docs/costs.md) says what Tessera is bad at.

## Communities, duplicates, cores and walks

Seconds from files to files on 16 cores of an AMD EPYC, and in brackets the processor seconds of all processes, from [`bench/built/run`](../../bench/built/run) with the seed 7.
Ranges are of three runs. The other figures are single runs, which shared the machine with each other.

| Job | Input | Tessera | A plain loop on one core | Peers |
|---|---|--:|--:|---|
| `dedup` | 1M documents | 9.0 to 9.9 (98) | 8.9 (10) | Spark 70 (799) |
| `dedup` | 10M | 19 (220) | 67 (70) | |
| `leiden` | `web`, 20M links | 12 to 16 (146) | 12 (13) | NetworKit 7.7 (38), igraph 53 |
| `leiden` | `rmat`, 20M | 32 to 41 (371) | 38 (41) | NetworKit 25 (65), igraph over 140 |
| `kcore` | `rmat`, 20M | 14 to 16 (114) | 6.3 (6) | NetworKit 14 (20), igraph 63 |
| `walks` | `rmat`, 20M | 5.8 to 6.3 (59) | 6.4 (6) | |

So for a graph of this size NetworKit is faster. Starting four workers and compiling their code is much of Tessera's time there, and it counts for less on larger inputs:
on 200M generated `web` links, `leiden` took 314 processor seconds on one worker with four threads, where the plain loop took 124 and NetworKit 517, both from files.

On `web`, the modularity was 0.8957, against igraph's 0.8958 and NetworKit's 0.8952. On `rmat` it was 0.0928 after three iterations, against NetworKit's 0.0939 and the plain loop's 0.0918 after two.
Against exact Jaccard similarity, `dedup` found 96.6% of the similar pairs among 2M generated documents. Of the pairs that it grouped, 95.4% were joined by a chain of similar ones.

## K-means

**A round is about as fast as scikit-learn's for a k of up to 2,048, and 1.3 to 1.4 times as fast at 16,384.** These are seconds a round from single runs of `bench/kmeans/run`, in turn on four
AVX-512 cores of a busy AMD EPYC VM. Tessera's mean leaves out its first round, in which its loops are compiled; with that round it is slower than scikit-learn in every row.

| Vectors x dimensions | k | Rounds | Tessera: first | Mean of the rest | Last | FAISS | scikit-learn |
|---|--:|--:|--:|--:|--:|--:|--:|
| 2M x 128 | 256 | 10 | 3.1 | 0.43 | 0.36 | 0.68 | 0.37 |
| 300K x 768 | 256 | 10 | 3.9 | 0.42 | 0.32 | 0.47 | 0.41 |
| 100K x 768 | 2,048 | 8 | 4.4 | 0.63 | 0.48 | 0.61 | 0.57 |
| 100K x 128 | 16,384 | 6 | 4.6 | 0.90 | 0.67 | 1.61 | 1.25 |
| 60K x 768 | 16,384 | 5 | 7.7 | 2.10 | 1.79 | 2.94 | 2.81 |

With k = 262,144 on 280K x 768, the start and two rounds took 277 s while one of four workers was killed, on 32 cores without AVX-512 (`bench/kmeans/large`).

The median round was 5.4 to 6.1 times faster than Spark MLlib's block solver. That is for ten rounds on 2M x 128 uniform
floats with k = 256, at 1f88051, in turn on 16 cores of an otherwise idle AMD EPYC VM without AVX-512. All runs gave the same centroids.

| Median round, s | Spark | Ratio | Whole job, s | Spark |
|--:|--:|--:|--:|--:|
| 0.221 | 1.343 | 6.1 | 5.1 | 33.9 |
| 0.220 | 1.192 | 5.4 | 4.9 | 29.3 |
| 0.214 | 1.161 | 5.4 | 4.7 | 27.9 |

Those runs used an [earlier search](../decisions/kmeans-arithmetic.md). Our job is timed from submission, and Spark's from the start of its JVM.

```sh
taskset -c 0-15 bench/jobs/run WORK kmeans bench/spark/run kmeans 16
```

## 9.6 billion links, on 144 small machines

The workers had one core and 4 GiB each, and were also the DataNodes. In both runs a few slow machines were left out in round 26. The ranks were bit-identical.

| Version | Whole job | Load | Round | Checkpoint | Leaving out the slow machines | Output |
|---|--:|--:|--:|--:|--:|--:|
| 0.2.0 | 197 | 96 | 1.29 | 1.00 | 25 | 29 |
| 0.1.0 | 316 | 142 | 0.87 | 0.66 | 104 | 36 |

[The journal](beyond-128-workers.md) has the other jobs that ran there.

On 600 one-core machines, of which one failed, 0.1.0 ranked 40 billion links in 193 s from numbers, and in 462 s from URLs.
