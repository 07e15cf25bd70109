# The frontier under load

Date: 2027-01-04. Status: standing.

Unless a section says otherwise, figures are from one 32-core machine that other work shared, with TLS between nodes, three copies
of each checkpoint, and four workers, one controller and the load generator together on 16 cores.
Crawlers reach the gateway over plain loopback. Hosts follow Zipf's law over a million, and URLs have
about 55 characters and no metadata. After each phase the stored count must equal the acknowledged one.

## 100M URLs (`bench/frontier/run ... load`)

Latency runs from when a URL was due to be sent. 200,000 new URLs a second were offered for 60 s,
while two crawlers leased and completed. The achieved rate includes waiting for the last answers.

| Run | Other work on those cores | Fill, URLs/s | Achieved | p50 | p99 | Stall when a worker dies |
|---|---|---|---|---|---|---|
| 1, cold load generator | heavy (load 50 to 80) | 366,000 | 199,574 | 77 ms | 1,832 ms | 8.3 s |
| 2, small young generation | heavier (load 90) | 302,000 | 197,414 | 1,485 ms | 3,363 ms | stopped, at 37 GB |
| 3, at 833591e | moved away, after the fill | 497,000 | 199,397 | 88 ms | 199 ms | 5.6 s |

Only run 3 meets the 500 ms target, and it is the only one that had its cores. In it 12,300 URLs a
second were also leased and completed, 9 of the 16 cores were busy, and 112M URLs took 17.4 GB of disk
(all copies) and 18.8 GB of resident memory.

## 100M URLs on an idle machine

The same command, with the code of 23874ae5, on 16 cores of a 32-core AMD EPYC virtual machine that ran nothing else. There was time for two runs.

| Seed | Fill, URLs/s | Achieved | Leased and completed/s | p50 | p99 | Longest | With a worker killed: p99 | Stall | Disk at 112M |
|---|---|---|---|---|---|---|---|---|---|
| 29378 | 487,187 | 199,487 | 9,935 | 105 ms | 360 ms | 540 ms | 8,220 ms | 8.3 s | 17.8 GB |
| 7033 | 592,509 | 199,415 | 8,902 | 129 ms | 500 ms | 693 ms | 6,426 ms | 6.6 s | 18.0 GB |

Both ended with 124,500,000 URLs stored, as many as were acknowledged. The second run has no margin against the target of 500 ms.

**Both are slower than run 3 above** (p99 199 ms, stall 5.6 s). The cause was not found: the old commit was not run on this machine, so it may be the machine. One untested
suspect is that drivers, executors and gateways have since become processes of their own, so that each call crosses more process boundaries.

Memory was not measured. The script summed the resident sizes of the nodes but not of their child processes, which now hold the tables, and reported 2.6 GB. It has been corrected.

## What was changed

**A recovery saved everything again before it answered.** Each epoch began with empty chains, which
at 100M URLs means writing 17 GB while crawlers wait, and holding both old and new on disk. That was
not run at full size, for want of disk. Now an object table restores each segment as a stretch of its
log and so goes on with the same chain. The old checkpoint files may have lost a copy, so the leader has them
written again, 3 MiB a worker in each checkpoint, fewest copies first (`checkpoint.Renewals`). The
price: for that while, over 40 s in run 1, the checkpoint survives one more lost disk and not two, and
its events say so. The simulator caught the first version building on a checkpoint that had just been
given up as corrupt (seed 1474).

**One live segment kept a whole checkpoint file.** At 11M URLs the disks held 3.9 GB, about 2.5 times what is
live. The same renewals now empty mostly dead checkpoint files, until waste is an eighth.

**The controller's heap.** Its collections paused for up to 205 ms. A young generation of 512 MB was
the wrong guess: batches in flight were promoted and the process grew to 21 GB (run 2). Capping the
whole heap at 4 GB works.

**Answers could outgrow a message.** Found by reading: a few crawlers asking for everything in one
round would pass the limit on a round's replies, and that stops the job. Each partition now has a
share, and puts off further leases to the next round.

## What still falls short

- The stall is survivors reading all their partitions back from disk (7.4 s of run 1's 8.3), so it
  grows with the table. Rolling back in memory would leave only the dead worker's share to read.
- Checkpoints wrote about 9 MB each, roughly 20 times the new URLs' bytes. Part of that was clearing
  the fill's waste; the rest is merging of small segments, and queues' records. It was not separated.
- The whole manifest is recorded with every checkpoint, and it lists every segment. That suits tens
  of workers; a frontier on hundreds needs the manifest saved as changes.

## 125,000 rounds (`bench/frontier/run ... rounds`)

One completion a round, 9 to 12 ms each, with a worker killed after each 20,000. The measuring of each
stall adds 13,250 URLs and some rounds of its own.

| Round | URLs | Controller's live heap | A worker's | Checkpoint files on disk | Controller's disk | Stall |
|---|---|---|---|---|---|---|
| 20,016 | 100,000 | 99 MB | 26 MB | 40 MB | 178 MB | 483 ms |
| 45,600 | 113,250 | 109 MB | 34 MB | 41 MB | 159 MB | 273 ms |
| 69,577 | 126,500 | 110 MB | 38 MB | 44 MB | 171 MB | 250 ms |
| 96,895 | 139,750 | 113 MB | 40 MB | 47 MB | 204 MB | 277 ms |
| 125,352 | 153,000 | 114 MB | 40 MB | 49 MB | 207 MB | 205 ms |

The controller's disk is the recorded history: ZooKeeper's last few logs, so it rises and falls.

## What the fault tests found

The hour's soak passed at ba418ea, on a crowded machine: 312 faults, 47 crawls and 30 identical PageRank jobs, with disk going from
128 to 134 MB and threads and sockets level. At that commit, with 10M URLs stored, 200,000 a second had a 99th percentile of 89 to 105 ms,
and a killed worker stalled them for 2.0 to 2.3 s.

The first five-minute soak kept every promise but failed on disk, 204 MB early and 420 MB late: those
logs, still filling to their bound on three controllers. They are now cut at 16 MB and not 64, after
the table above was measured. The same seed then passed, at 127 and 140 MB.

`FrontierIT` kills each controller in turn, and hung in most runs once the guard on old disks was in.
`cluster up` returned when a controller listened, before it could vote, so the next kill left no
quorum. A controller is now listed only once it has voted, and nine runs of nine passed.
