# A serving job's older files get a fourth copy

Date: 2027-01-10. Status: standing.

## The problem

After one of four workers died, a frontier of 32M URLs recovered in a second, and then answered nobody for 27 to 30 s. An update is acknowledged only while every file has three copies, and the dead worker had held three quarters of the files.
The wait grows with a worker's share: 70 GB would take about 12 minutes.

## Options

| Option | Result |
|---|---|
| Acknowledge during the repair | Not built. Two more lost disks would then lose an update that was just acknowledged |
| Executors write four copies | Not built. On four workers it leaves no spare for a hedged upload, so one slow disk would delay every update. A replacement worker would still need copies made in the background |
| Add a holder under the file's own name | Not built. Deleting is safe however late it runs only because each attempt has a new name |
| Join old files into a new one on four workers | Built first. It more than doubled the writes |
| **The same for small files. For a large one, its three holders verify it and link it to the new name, and the fourth fills the gaps of dead segments with zeros** | Chosen |

The guess behind the first version was that most bytes die young, so that a backlog of 16 MiB would keep them from being copied. Nearly all outlived it.

One run each with 8M URLs, on four cores of a busy machine:

| | Three copies | Joined | Linked |
|---|--:|--:|--:|
| Longest stall, s | 25.2 | 2.3 | 2.0 |
| Written to fill it, GB | 3.4 | 7.8 | 4.4 |
| Written in 35 s of crawling, GB | 1.3 | 2.7 | 1.6 |
| URLs a second while filling | 172,000 | 123,000 | 149,000 |
| Disk, GB | 1.8 | 2.3 | 2.3 |

## At 32M URLs

`TESSERA_HEAP=4g bench/frontier/run PACKAGE WORK stall`, in turn, on 32 idle cores and one disk. Each cell has all three runs, and the count of URLs was right in all.

| | 8e82dd9b | 7bd1ffd1 |
|---|--:|--:|
| Longest stall, s | 26.9, 28.2, 30.2 | 2.09, 2.05, 2.26 |
| `lost_seconds` | 0.9, 0.7, 1.2 | 2.11, 1.98, 2.29 |
| Disk, GB | 5.5, 5.6, 5.5 | 8.0, 8.0, 8.0 |
| Written to fill it, GB | 27.1, 26.4, 26.3 | 25.1, 25.6, 26.7 |
| Written in 35 s of crawling, GB | 3.8, 4.7, 4.4 | 4.1, 3.9, 3.9 |
| Thousands of URLs a second while filling | 440, 568, 567 | 546, 582, 496 |
| Median and 99th percentile of a put, ms | 62/116, 59/93, 56/92 | 63/103, 63/101, 76/134 |
| Processor seconds of the whole run | 1,578, 1,358, 1,391 | 1,534, 1,496, 1,657 |

The cost is 44% more disk. The processor time is 10% higher at the median, but that includes the 28 s in which the old version served nothing.
The writes did not grow, and the disk grew by more than a third. A likely cause of both is that the job rewrites fewer files for their dead segments, since a linked file counts as young; that was not checked.

## What else it changes

- A drained worker, or one with notice, is simply dropped from a file whose other three copies are known to be present.
- A job no longer rewrites an inherited file that has four holders. `Repair` verifies it after a restart anyway.
- A worker refuses a fourth copy once saved files take half of its room, by the same rule as [a controller](controller-as-third-disk.md). Otherwise an upgrade could fill a disk that was large enough.

## What is left

- A second death before the fourth copies have been made again costs the whole repair. On exactly four workers that lasts until a replacement has come.
- The backlog is bounded only while the disks keep up. A death during a bulk load was not measured.
- Leases and puts were measured. The stall of reads alone was tested only in the simulator.
