# K-means with its model in tables, and a filter in 16 bits

Date: 2027-01-08. Status: standing.

**Problem.** Centroids and sums passed through the program as one value, so k was at most 1,365 at 768 dimensions. An index of 900M vectors
wants 65,536 or more. At k = 8,192 the start took 53 s of a 59 s job, and a round was slower than scikit-learn's.

**Replicas.** We weighed a new kind of table for rows of floats, and chose a replica of a table of objects: those rows already move as bytes,
and are already saved and moved. Workers pull pages from the owners with ordinary remote reads. A replica lasts one round, so nothing must be invalidated
when a table changes or a partition moves. The price is that an unchanged table is read again.

**Sums.** Integer limbs need the data's scale, which a merge cannot know, and took 16 bytes an element. A sum is now layers of doubles joined by two-sum, made canonical
when encoded: usually 8 bytes an element, and 4 for a single point. That removed the survey pass. Labels are saved in a table too, so only points that
change their cluster are sent, even after a recovery. A mean may differ from that of 0.1.0 in the last bit of a double.

**The filter.** A study proposed 5-bit values. By arithmetic, their bound is 0.13 |x||c|, which is 3.5 standard deviations of a product in 768 isotropic dimensions,
and would rule out about half. Scaling each chunk of 128 to a length of 181 also fits 16 bits, and gives 0.04. A kernel that still computes too many distances changes to floats.
We expected larger tiles to matter, and they did not. Medians on one AVX-512 core, in G operations a second:

| Rows x registers | 6 x 2 | 6 x 4 | 3 x 4 | 4 x 4 |
|---|--:|--:|--:|--:|
| | 368 | 380 | 372 | 374 |

So one tile of 6 x 2 serves every processor. The whole search reaches 230 to 260 at k = 16,384 x 768. Widening after each chunk, with 60 rows in place of 120, gained about 5%, which is within the noise.
One bound for each point replaced those for each group, to keep the search simple. That change was not timed alone, and the new job was not timed in turn with the old.

**The start.** K-means|| holds 6k candidates and multiplies as much as six rounds. It stays for small k, where its greedy pick is quick. A large k draws growing batches of k-means++.
The quality of the two was not compared.
Each pass of k-means|| searches only the new candidates, at 4 bytes a point. On 2M x 128 with k = 256, on four cores of a busy machine, the job apart from its rounds fell from 10.1 to 11.1 s to 7.0 to 8.8, with the same bits.
Those runs also had the compiler's settings below.

**The compiler.** Making threads wait for the SIMD loops to be compiled took a first round from 2.3 to 3.2 s to 2.2 to 2.7. Compiling them twenty times sooner as well gave 1.6 to 2.1,
but in two runs of six all later rounds were then three times as slow, probably from profiles that were not ripe. Neither was kept.

**Two levels.** With plain means as the groups' centres, the largest of 128 groups had 1,172 of 16,384 centroids, and 8 probes were 2.3 times as fast as an exact search.
Moving each centre out to its members' radius left 363, and made it 4 times as fast. The cost of one assignment was 0.4% above the exact one either way, on 2,048 generated clouds.

**Results** are in [the manual](../../docs/performance.md#k-means). The aim was 1.5 times the better of FAISS and scikit-learn for every k from 256, and it was missed.

## What is left

- The first round spends over 2 s in uncompiled SIMD loops, which wait at tier 2 behind the Vector API's own methods. `-XX:Tier3DelayOn=1000` took it from 3.9 to 2.9 s in one run.
- Early rounds are up to twice as slow as late ones. We suspect the compiler, and the sums, which each partition sends apart. Combining them for each worker should help.
- At k = 256 x 128 the tile is only a third to a half of the time. The rest is rounding each point again in each round, and finding the lowest floors.
- One thread of a worker decodes a replica and builds the groups. The start does not use `--probes`.
- The 64 bytes an element for the tables are an estimate, and no run was made near that limit.
