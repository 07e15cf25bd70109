# Names in buckets: numbering text ids as repeatable tasks

Date: 2027-01-08. Status: standing.

## The problem

On a realistic crawl the load was three quarters of the job, at about 720 ns a link. Its state lived in the workers that had made it, so any fault before the load was recorded started it again, and
`InterruptedLoadTest` showed a job that never ended. Ids have to stay what they were, each name's position in [the order of the keys](text-ids-on-disk.md), because labels, saved graphs and stored tables depend on them.

Spelling ids out had a second fault. Each id that was out of order restarted a sequential read of 1 MiB, so the manual's own `Heard` job all but hung on URLs.

## Three designs

All three first give each distinct name in a chunk of 128 MiB a local number. They differ in what follows. `bench/prototypes/names/Numberings.java` has all three, and was removed by the commit
"Remove the prototypes of numbering". They gave the same checksum of all pairs of name and id on every input.

- **Sorted runs.** A chunk sorts its names, front-codes and compresses them. Each bucket merges its range of all runs.
- **Dealt.** A chunk deals its names to buckets unsorted, and each bucket hashes them and sorts its distinct names once. Its bounds came free, from an untimed sample.
- **Fingerprints.** A chunk sends 128 keyed bits for each name to a directory. Only the first chunk to mention a name sorts and sends it, and the id goes back through the directory.
  Under one chance in 10^10 of a collision among 100B names takes 106 bits at least.

Nanoseconds a link after the chunk's own lookups, in three runs in turn on one core of a busy machine; then the bytes a link that are sent, and those that are kept. Rows are left out.

| Input | Distinct names a link: in a chunk, in all | Sorted runs | Dealt | Fingerprints |
|---|---|---|---|---|
| `sites`, 100M links | 0.21, 0.089 | 106, 113, 116; 4.4, 7.7 | 114, 124, 121; 5.8, 9.1 | **71, 76, 75**; 6.2, 26.4 |
| `crawl`, 60M | 0.18, 0.066 | 98, 96, 123; 2.9, 4.9 | 113, 108, 113; 4.5, 6.5 | **63, 68, 66**; 4.6, 19.2 |
| 50M of `sites` with 140B | 0.26, 0.25 | **153, 134, 146**; 6.8, 18.3 | 183, 178, 154; 7.9, 19.5 | 163, 177, 163; 11.8, 45.6 |
| The same, fully shuffled | 0.80, 0.67 | **424, 447, 418**; 20.7, 51.4 | 432, 480, 521; 23.4, 54.0 | 527, 574, 521; 33.6, 133.0 |

**Sorted runs were built.** Fingerprints save about 37 ns a link on a whole graph, which is a tenth of the load. But a repeatable task cannot ask a directory as it goes, so every name must wait on the disk for the
answer: three to four times the room, or the compression that is most of the saving. They send 40 to 70% more, which at the 17 to 28 ns a byte of the VMs costs what they save. They need four more barriers, and a statement of odds.
Runs compare whole names, so two are never merged.

I expected dealing to win, since it sorts a name once and not once in each chunk. It does not: unsorted names front-code badly, so a third more bytes go through zstd, and hashing them again in the bucket costs as much as the merge.
It also needs the bounds before the scan. A pilot can read only the heads of compressed files, and if each file is sorted, those all lie in the first buckets. Runs are sampled after they are written, so any input is cut evenly.

## What was built

`NamedRows` lists the stages. All are [tasks of the one mechanism](../../engine/core/src/main/java/tessera/core/stage/package-info.java), and the plan is three decisions: the sizes of runs, the buckets' bounds, and their sizes.
Only the files' fingerprint is recorded, since any plan gives the same ids.

- **Rows stay with their run until their names have ids.** Sending them to their source's bucket first would save one encoding of the rows, about 8 ns a link. But far names would travel twice, and the rows would move again to the partition's owner.
- **A run must be the same bytes on any worker,** because a bucket's positions refer to the first attempt. So the chunk's size is decided once, and a chunk ends with the very edge that fills it, however the reader cuts its batches.
- **No replicas and no waves.** Runs are kept until the job ends, so a lost bucket is merged again from them, and a death costs the dead worker's share of each stage. They are deleted if a disk has less room left than they take.
- **The merge spells out only the winner.** With offset-value codes, a comparison never looks at the prefix that front coding left out, so a run's state is three integers.
- **The dictionary is not compressed.** That saves compressing and decompressing each name, and it takes no more room than the two compressed copies did. Every sixteenth key is whole, so any is reached quickly.
- **`--by host` on a saved graph** no longer lays out the graph of pages. It merges their rows by the buckets' ranges, and groups those.
- **Out of order,** `Speller` fetches one block, and the worker keeps it. Ascending ids go through a window with read-ahead, which the others do not disturb.
