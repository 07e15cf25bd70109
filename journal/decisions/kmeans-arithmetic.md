# K-means that is fast, and gives the same bits everywhere

Date: 2027-01-04. Status: standing.

**Problem.** The fast way to find a nearest centroid is a float32 matrix product,
`|x|² + |c|² - 2 x·c`. It cancels for data far from the origin, and its bits depend on the width of
the processor. Sums of doubles depend on how points are partitioned. Centroids must depend on neither.

**Distances.** The product only gives a floor under each distance, with its rounding bound taken off.
A distance in doubles, in eight fixed partial sums, decides among the centroids that the floors leave:
nearly always one, whose distance the cost needs anyway. Points and centroids are measured from the
centroids' median, so floors stay tight far from the origin. Data on which floats overflow or
underflow is still right, at the price of all k exact distances.

**Sums.** One pass finds the highest and lowest bit that each dimension uses. Values are cut into as
many integer limbs as that takes, so nothing is rounded: one limb for uniform floats, two for
generated clouds. `Merge.exactSum` was not used, because its one bound would drop a small dimension
beside a large one. Centroids stay doubles between rounds. After ten rounds on 2M x 128 with k = 256,
every centroid and label equalled those of an independent float64 Lloyd's in NumPy.

**Pruning.** Hamerly's bound costs 8 bytes a point, and the screen's second-lowest floor gives it for
nothing. Nanoseconds a point in rounds 8 to 16, one AVX-512 core of a nearly idle machine, 125,000 x
128, k = 256, with the same centroids either way:

| Data | Full search | With the bound |
|---|---|---|
| Uniform | 566-609 | 512-586 |
| 256 clouds, started from the first points | 551-642 | 220-323 |
| 256 clouds, started from their centres | not run | 98-118 |

It was later replaced, as told below. Elkan's k bounds a point would be twice the size
of the data, and were not built. Held to AVX2, uniform data took 1,050-1,330 ns, and to 128 bits
1,420-1,800, with the same centroids.

**Against Spark 4.3.0's block solver.** 2M x 128 uniform floats, k = 256, both on JDK 25 and the same
16 cores, in turn (`bench/jobs/run WORK kmeans RIVAL...`). Other work filled the machine's other 16
cores, and some of these.

| Median round, s | Spark | Ratio | Whole job, s | Spark |
|---|---|---|---|---|
| 0.218 | 1.738 | 8.0 | 5.0 | 38.0 |
| 0.253 | 1.257 | 4.97 | 4.6 | 27.2 |
| 0.160 | 1.454 | 9.1 | 3.5 | 28.7 |

Our job is timed from submission and Spark's from the start of its JVM. Earlier, on the nearly idle
machine, Spark's round took 0.82 s; ours could not run yet, so there is no quiet pair. From the
one-core figure we expected 75 ms of computing a round, and saw 140-190 on the busy machine. Another
15-50 ms goes outside the kernels, where centroids and sums travel; with two limbs we saw 100.

**On a quiet machine** we expected the ratio to rise, and it fell to 3.3. A second VM
of that kind, which had AVX2 but not AVX-512, spent about 0.27 s of a round in the kernels, and 15 to 70 ms outside
them. One worker of 16 threads, fewer partitions, no checkpoints, a small young generation and no start-up caches each
left the kernels' time alone, and 4 cores took 0.88 s. So it is the arithmetic, at 1,700 to 2,200 ns a point.

**A bound for each group.** The tile already ran near the processor's peak, so only doing less could help. On uniform data one
bound seldom holds, since the second centroid is nearly as close as the first. But the best of any 16 is much further. So each
point keeps a bound for each tile's worth of centroids, as in Yinyang, and a tile multiplies only the points that doubt it. That
kept the blocked arithmetic, and searched 100, 100, 96, 29, 50, 48, 36, 41, 30 and 38% of the groups in the ten rounds. A point takes
40 bytes beside its 512, where it took 8. Sums are exact, so a partition now keeps them, and changes them only for points that move.

| Held to AVX2, on a busy machine; ns a point | Round 3 | 6 | 10 |
|---|--:|--:|--:|
| One bound | 1,480 | 1,340 | 1,230 |
| Groups, with a branch for each | 1,640 | 1,190 | 1,000 |
| Without the branches | 1,590 | 1,080 | 920 |
| And sums kept | 1,560 | 1,100 | 850 |

Batches of 36 to 192 points made no difference. The first three rounds are slower than before, and with AVX-512, whose groups are
twice as wide, the first version gained nothing and the last was not timed. On the quiet AVX2 machine, in turn with d754b89, the median round went from 0.29-0.40 s
to 0.20-0.22, and the mean of all but the first from 0.30-0.39 to 0.23-0.26, with the same centroids.

**What failed.** The first round takes 1.1-1.6 s, while the SIMD loops are compiled. We guessed that
many threads in uncompiled code starve the compiler, and made the first batches take turns (a994f03).
The first round fell from 1.16-1.27 s to 0.91-1.22, but whole jobs took 3.6-4.7 s against 4.0-4.2, so
it was removed (4b1e6d1).

**Limits.** Sums and candidates travel as one value, so k times the dimensions may be at most 2^20.
At that size (k = 8,192) k-means|| spent 15 s picking among its candidates, on one core.
