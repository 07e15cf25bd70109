# K-means on a sample, with streamed labels

Date: 2027-01-10. Status: standing.

**Problem.** Teams train on a sample and assign everything once. We trained on every vector in every round, and held them all as floats: 4M x 128 with k = 1,000 took 78 s on three cores, and FAISS 20.
Of our time 14 s went to reading Parquet and over 30 to the start, on two threads.

Unless a line says otherwise, figures are from three cores of a busy Xeon with AVX-512, on the vectors of `bench/kmeans/embeddings.py`.

## Where the sample lives

| Option | |
|---|---|
| A mutable table that a pass fills | Checkpoints would save it, and the training would need a second kind of points |
| Two input tables, one sampled and one streamed | Each would survey, count and checksum the files |
| **One table that holds its sample, and streams the rest** | The training is unchanged, and a lost partition reads its own share again |

The sample takes one number from each of N even ranges, so no partition needs another's count. A run is cut into parts, and each is a split with a checksum of its own. A round assigns one part, so checkpoints cut the pass.
A file that was edited between the load and the labels, with its size and time kept, failed the job as it should.

## The start

A random start is FAISS's, and would lose small clouds. So the existing starts run on a sample of the sample: 2 to 16 points for each cluster. At k = 65,536 on 1M x 128 it took 22 s, and the rounds 85.
At k = 1,000 it takes 2.5 s beside 3.7, of which 1.7 is waiting for the compiler. With a million centroids and a sample of only a few for each, the start would still cost more than the rounds.

## What each change gained

| Change | Gain |
|---|---|
| `--sample 256000` on 4M x 128, with the next row | 15.8 s against 78, at 1.2% more cost |
| Lists of numbers decoded in bulk, straight to floats | The load took 4.1 s against 13.9, on two threads. That is not alone: the new load kept only the sample |
| int8 and float16 held in their width | A quarter and a half of the bytes. Not timed alone |
| Centroids as floats, and no second filter for a large model | 6 bytes an element against 14. 750,000 x 768 assigned on one heap of 12 GiB. 100,000 x 768 trained at the least heap that `plan` gave |
| Kernels building the groups together | Not timed alone |

## Against FAISS

FAISS 1.10 with MKL, ten rounds on its usual 256 vectors a centroid. Its times include reading the Parquet file, which took 4 to 12 s, and do not include writing labels. Ours include starting the cluster.

| 2M x 384, k = 4,096 | Seconds | Cost above FAISS's |
|---|--:|--:|
| FAISS | 143 | |
| `--sample 524288 --probes 8` | 48 | 1.8% |
| `--sample 524288 --probes 12` | 49 | 1.3% |
| `--sample 1048576 --probes 8` | 61 | 1.1% |
| `--sample 262144 --probes 16` | 45 | 2.3% |
| `--sample 262144` | 58 | 1.9% |

The second choice was then run in turn with FAISS on a new seed, on a much busier machine: 49, 55 and 71 s against 191, 216 and 173, at 1.2% more cost.
On eight cores of a quiet EPYC without AVX-512 it took 33, 29 and 40 s at 1.1% more. FAISS took 146 s there, and was stopped at 150 twice, but MKL is slow on that processor.
On four of those cores, 4M x 128 took 23.9, 18.6 and 27.4 s against the earlier build's 114, 101 and 93, while other runs used other cores.

## The roofline, and a narrow first pass

The search already has a first pass in 16 bits with an exact second look. This Xeon has two ports for 512 bits, at about 2.9 GHz. A short takes a multiplication and an addition, and a float one FMA, so both peak at 32 products a cycle: 186 G operations a second.

| G operations a second, one core | |
|---|--:|
| The tile of shorts | 186 |
| The tile of floats | 168 |
| A whole exact search, k = 4,096 x 384 | 128 |
| The same, k = 1,000 x 128 | 107 |
| FAISS's whole training | 97 |

So shorts gain a tenth here, and more on AMD's four ports. MKL's threefold gain comes from bfloat16 instructions, and the Vector API of JDK 25 has neither those nor the dot products of VNNI.
Three products packed into one double would peak at 1.35 times the tile on this processor and be slower on AMD's, by arithmetic, and were not built. Nor was a bound from the first principal components, whose gain would depend on the data.

## Groups

Labels that are streamed have no previous centroid, and that showed a flaw in `--probes`. Mean cost with 8 probes:

| | Exact | Before | Seeds at one radius | All centres at one radius, if a trial favours it |
|---|--:|--:|--:|--:|
| 40,000 centroids of 12,000 clouds, 768 | 63.9 | 302.4 | 67.8 | 68.1 |
| 16,384 of 4,000 clouds, 768 | 60.1 | 64.9 | 61.3 | 60.3 |
| 4,096 of embeddings, 384 | 0.3918 | 0.3961 | 0.3961 | 0.3961 |

We first moved only the seeds. A test then showed that the inner centroids form a group of their own, which takes all others in the next iteration. One radius always would leave two groups on a line, hence the trial.
On the embeddings, ten iterations, twice the groups, or less stretching all lay on about the same curve of time against cost. 8 probes of 64 search 1,070 columns and not 576: a point favours large groups, and a group is padded to 64.

## Dedup

A vector goes to its own cell, and to the next five unless their border is over half the radius away. Mailboxes carry it in the width of its file, and a forest leaves out pairs that are already joined.

| Pairs above 0.95 that were grouped | |
|---|--:|
| 500K x 384 embeddings, by an exact search from 10,000 of them | 99.5% |
| The same with 2 neighbours | 99.4% |
| 200K x 256 isotropic, planted pairs of 0.951 to 0.96, 195 cells | 99.4% |
| The same with 4,000 cells | 97.4% |
| And 10 neighbours | 98.4% |

Recall on isotropic data falls as cells grow in number, and was not measured beyond 4,000.

## What failed, and what is left

- A worker spends about 2.5 s in SIMD loops that are not compiled yet, and its compiler takes 8 processor seconds of a 16 s job. Keeping the Vector API's own methods from that compiler gained nothing.
- A part reads the whole row groups that it touches, so groups of a million rows are read more than once.
- A serving job still saves its points as floats.
- The limit at which tables go to disk does not know of a replica, so a large model's tables are still reserved in memory.
