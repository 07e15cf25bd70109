# Vectors and a frontier on many machines

Date: 2027-01-10. Status: standing.

**The questions.** One machine has neither the memory nor the disk for these.

1. Do a million centroids of 768 dimensions fit on workers of 16 GiB?
2. Do 900M vectors get sound labels for k = 65,536, from files to files, through a worker's death?
3. Does a frontier keep its rate as it grows to hundreds of millions of URLs, and lose none with a worker's disk?

All are single runs on shared VMs, of 3ce3f153 unless another build is named.

## 900M vectors

`products.parquet:900M+death` in the rig: 128 int8 dimensions from Parquet on HDFS, a sample of 16M and 16 probes, on 24 workers of 4 cores. The input was written beforehand.

| Load | A round of training | Labelling a tenth | A silent death in round 15 | All |
|--:|--:|--:|--:|--:|
| 98 s | 8 s | 50 to 65 s | 35 s to recover | **807 s,** or 21.5 core-hours |

Each id has one label, and no distance was wrong. Of 10,025 sampled vectors 9,912 have their nearest centroid, and their cost is 0.5% above an exact search's. No run without the death was made to compare bits with. A worker held 3.7 GB.

*A wrong guess:* one machine had labelled a vector in 20 µs of a core, and these took 54. So the case's 700 s were too few, and the rig's head was paused until the job had ended.

## A million centroids

`million` in the rig: two rounds on a sample of 4M, and the labels of 8M vectors of 768 dimensions, on 24 workers of 4 cores. **It took 342 s with 706632cf, and the fullest worker held 10.3 GB.**
Each id has one label, and the labels use as many clusters as the job reported, 1,020,483. Nothing checked that they are the nearest: the rig's digest fails on a file of centroids of over 2 GiB.

A first run, of 3ce3f153 on other VMs, held up to 11.6 GB and took 149 s a round, for 94. Its 400 s ran out while the labels were written.

## The frontier

`bench/frontier/many` on 16 workers of 2 cores, with one client. It was ended at 140M of its 400M URLs, so its last checks did not run.

| Millions of URLs | 20 | 40 | 60 | 80 | 100 | 120 | 140 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Thousands a second | 192 | 148 | 93 | 106 | 108 | 96 | 82 |
| Longest stall, seconds | 0.9 | 1.6 | **39.8** | 1.5 | 1.5 | 1.4 | **12.5** |

A worker and its disk were lost at about 55M. The count of stored URLs was exact at every step. **The rate is not kept,** and the death stalled the client for 40 s. No fault was injected at the second stall.

## The frontier again

The same with 59e738e7, which has the first part of [these changes](../decisions/manifest-of-a-growing-frontier.md), to 200M URLs. The machine of the gateway and the client had 8 cores.

| Millions of URLs | 10 | 20 | 40 | 60 | 80 | 100 | 120 | 140 | 160 | 180 | 200 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Thousands a second, over the last 10M | 255 | 244 | 205 | 222 | 197 | 179 | 154 | 174 | 144 | 154 | 165 |
| MiB saved in a checkpoint | 13 | 21 | 37 | 48 | 53 | 69 | 70 | 66 | 66 | 71 | 71 |
| Its milliseconds | 122 | 144 | 292 | 261 | 332 | 394 | 405 | 307 | 431 | 465 | 392 |
| Of those, to record it | 25 | 31 | 34 | 38 | 34 | 43 | 58 | 62 | 118 | 63 | 52 |
| Thousands of segments | 19 | 28 | 38 | 44 | 52 | 55 | 59 | 61 | 64 | 71 | 73 |
| Thousands of files | 1.1 | 1.1 | 1.2 | 1.5 | 1.9 | 2.1 | 2.4 | 2.8 | 3.3 | 3.5 | 3.8 |

**A worker and its disk were lost at about 68M, and puts stalled for 2.4 s.** `lost_seconds` said 2.9. The count was exact at every step, and a sample of 100,000 URLs was read back.
From 140M to 150M the rate was 88,000, while the machines were being profiled.

**The rate is still not level,** though twice as high at 140M. It fell as a checkpoint grew, and stopped falling when that did. The 70 MiB are about what remains if every worker moves as many segments as its pace allows, which is 45 MiB in all.

**The crawl after it got 765 of its 1,200 pages a second,** with a median of 13 s for `GetURLs`. That time runs from when a call was due, and four threads make the calls one after another, so it is mostly the client's backlog: a call took about 0.5 s, and 0.33 would have kept up.
A call is about three round trips with a checkpoint each, and rounds then came five or six times a second. Meanwhile the job left a slow worker out, took it back and moved partitions three more times, for 1.6 to 6.4 s each.
The logs of those minutes were not kept, so it is not known how much of a round was cold reads, moved segments or the manifest. On four busy cores, 14M URLs in memory gave the same backlog, at 1,108 pages a second and 128 ms for a checkpoint, so it needs no cold reads.

A run of 1B URLs was not made. Its disks would need about 36 such workers, and one gateway at least 45 minutes.
