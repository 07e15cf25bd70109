# Loading links, and keeping them through a death

Date: 2027-01-04. Status: replaced by [sorted-rows](../decisions/sorted-rows.md).

**The problem.** In every native engine that we measured, loading takes several times as long as 30 rounds.
Ids are any 64-bit numbers in any order, a one-core machine must load 67M links in 4 GiB, and one death
must not make everyone load again.

**Parse first, cut afterwards.** Sampling the heads of splits would save a pass, but it is fooled by sorted
files and cannot see into gzip. So workers parse everything into packed runs, sample that, and only then are
ranges cut. Workers get ranges in the order of the sources that they read. For 500M `web` links on 4 workers
the shuffle then sends 9 MB, against 2,548 MB for `rmat`, whose lines are in random order. Pages are sampled
by a hash of the id, so that a range of pages without links has a cost too.

**One format, one pool.** Every stage reads and writes *runs*: 256 links, each column without the leading
bytes that its values share. A stage frees 32 KB blocks as it reads them and the next fills them, so the three
stages together need what the largest does. Blocks are cut from 32 MB arrays, which the collector never copies.

**Counting sorts only.** Sources are numbered by counting them, and links are sorted by dealing them into
buckets of 256K and counting within each. `IdCounts` indexes by offset where ids are dense and hashes where they
are not; nothing else knows which. With random 64-bit ids the whole job took 23 and 28 s, between runs of 17 and
18 s with dense ones. Their text is also more than twice as long.

**Partition groups.** An edge layout for each partition would make recovery simple, but would combine an eighth as many links
before sending. An edge layout for each worker would have to be rebuilt whenever the worker gained a partition. So a
layout belongs to a *partition group*, the partitions that a worker loaded together. Lost partitions become new partition groups,
and a partition that leaves a living worker just goes silent in its old one. After a death 3 workers send
129 MB a round where 4 sent 121.

A partition group is named by a hash of its partitions, not by a counter. A counter was the first idea: but a worker
that was cut off can come back with a number that has since been given to another partition group, and receivers would
add its values to the wrong pages. Keys are distinct and sorted, so the partitions alone decide them.

**A page with 35M links** would make its owner send 35M equal values. From 262,144 links a page is *mirrored*: it
sends one value to each partition, whose owner adds it to all the targets. With `--fan-out 35M` a round took
0.226 s against 0.220 s without, and sent less. Weighted links are not mirrored, since their values differ.

**Measured**, on 16 cores of a machine that was busy with other work (load average 30 to 90):

| | |
|---|---|
| 500M `rmat` links from text, 4 x 4 | 5.2 to 8.9 s to load |
| The same, one worker killed in round 18 | 3.1 s to recover; identical output |
| 2 billion `rmat` links, generated | 27.9 s to load, against 8.0 s for 500M |
| 67M `web` links on each of 4 one-thread workers | 7.2 s to load; loads in a heap of 900 MB (with 2 threads) |
| The same with heaps of 2.8 GB, one worker killed | 2.9 s to recover; identical output |

**Left undone.** An unsorted input is read whole again after a death, though only the lost quarter is kept.
A partition has one range, so a sorted input whose blocks lie scattered over HDFS is read where it lies and
then mostly shuffled; [files that lie whole on a machine](uneven-machines.md) are not. Weights always take 8 bytes. Memory is checked against a lower bound, so a graph that
only just does not fit runs out of heap instead of being refused.
