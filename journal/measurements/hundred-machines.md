# The main job on 100 machines

Date: 2027-01-05. Status: standing.

**The latest run misses the aim of 200 s, and meets the alternative:** 455 s is 3.7 times what ce631d0 took on the same VMs for a sixth of the links, and 4.4 was allowed.
See [the last run](#the-last-run). It is one pair of runs on slow VMs, and no run has yet been shorter than the first ones.

## The first runs

**The aim was missed.** 40B links with a silent death were to take 200 s, or 4.4 times what ce631d0 takes for a sixth of them. That took 71.7 s
on the same 100 one-core VMs, so the limit was 315 s, and the job took 340. A worker's processes held 3.35 GB, against a limit of 3.2.
All runs are single, on seed 4177; their events are in `bench/results/cluster/100`. Every finished 40B run has the same hash. No independent
program has checked that hash; at 6.7B links the new code gives the hash that ce631d0 gives.

| Build | Case | Whole job, s | Load | Round | Output | Resident, GB |
|---|---|--:|--:|--:|--:|--:|
| 40a3f28: two hops | Clean; two workers were being profiled | 321 | 99 | 4.8 | 50 | |
| | One death; one worker was being profiled | 358 | 95 | 4.8 | 49 | 3.38 |
| 92625e9: direct, totals merged by block, a heap of 2,677 MiB | Two deaths | **failed** | 123 | 4.1 | | 3.17 |
| 7a2bbbd, with a heap of 2,868 MiB again (36f3f53) | Two deaths, zstd output | 344 | 115 | 4.1 | 30 | 3.36 |
| | One death | 340 | 110 | 3.9 | 42 | 3.35 |

## Where the time goes

- **The slowest VM.** In one round, workers computed for 1.8 s at least, 3.1 s at the median and 5.4 s at most. The same few were slowest again
  and again. A fast one was idle for 31% of the load. ce631d0 gave slower machines fewer links; that went with its speed gauge, and at this size memory
  leaves little room for it. Fast readers now [take the splits of slow ones](../replaced/loading-on-uneven-machines.md).
- **Bytes.** On a fast worker a round cost 2.1 s in the executor and 1.4 s in the tunnel and the kernel.
- **Loading**, on that worker: 43 core-seconds, of which zstd 12.5, parsing digits 8, packing and unpacking 4.4, and building 7.
- **The death** costs about 50 s: 3 to notice, 22 to 27 to reload, and four rounds again. Eight survivors reload an eighth each; more partitions would spread that.

## One hop or two

With relays a worker sent 82 MB a round and received 149: a crawl's targets are too sparse for a relay to combine them. So up to 128 workers now
exchange heavy rounds directly, where the limit was 80. Rounds went from 4.8 to 4.1 s, but sparse totals began to be merged by block in the same build,
so the gain is not split between the two. **Loading became slower**, 110 to 123 s against 95 to 99, and we did not find out whether direct exchange is why.
It should be measured alone before it is trusted.

## Wrong guesses

- **That a smaller heap would meet the memory limit for free.** The collector fills whatever it is given, so we lowered the default from 2,868 to 2,677 MiB, and
  the resident size fell to 3.17 GB. But a worker that had taken over a partition held 2.8 GB with a checkpoint in flight, and the job failed. The larger heap is back.
- **That `plan` had the margin in hand.** It foresaw 1.75 GB of tables a worker and a heap of 2.1 GB. The one worker that we looked at reported 2.04 GB of tables, with relays. `plan` leaves out
  what a checkpoint and the network's buffers hold, and its "at least 74 workers" is too few.
- **That a faster layout would show on these machines.** At 67M links a machine a round went from 1.02 to 0.91 s, since the network and the slowest VM set it.
  With hashed ids, both versions send 190 MB a worker a round, and the job went from 302 to 260 s; a 2D partition [would save 6%](../replaced/bytes-of-a-round.md).

## A survivor ran out of memory

With shares by speed and [predictive coding](../replaced/bytes-of-a-round.md) of totals, the job with one death **failed** (table i). The largest share was
9% above the mean, the coding's histories took 90 MB, and a lost partition added an eighth. The workers with the largest shares were even the first to be given one,
since they looked fastest. One held 2,778 MiB after a full collection, in a heap of 2,868, and the next checkpoint did not fit.
(Since edges are in files, partitions are placed without regard to heaps again.)

| Remedy | Estimated effect on that worker | Kept |
|---|---|---|
| Shares at most 4.6% above the mean when memory is tight | 100 MB less | Yes |
| 16 partitions a worker in place of 8, on 65 to 128 workers | 150 MB less. Recovery took 10.8 s against 13.9, and rounds about as long | Yes |
| Lost partitions go first to workers whose tables would stay under 84% of the heap | It takes none | Yes |
| Bins of 4 bytes an edge, for large graphs | 160 MB less | Yes |
| A larger default heap | Not tried: with a DataNode, the machine has little to spare | No |

Table j had the first two, and the same seed, victim and timing. It gave the known hash, but took 462 s: during the output a healthy VM whose core was saturated
was taken for unreachable, which cost about 60 s. Its rounds took 5.3 s, on VMs of which the slowest lost 15% of their time to the host.

**Resident size.** The collector keeps 40% of the heap free if it can, so a heap that was 60% live grew to its limit, and all of it was used in time. A heap that is over a third full
after loading now keeps 4% free. One worker in table j then had a heap of 2,728 MiB until the death. But a recovery allocates new tables before the old ones have been collected, so
the peak was again 3.34 GB. We tried collecting them while the survivors wait for the reload. It took three concurrent cycles or more to free anything, probably because
marking takes young objects for live, and the dead tables kept some of those. The full collection that happens anyway takes 0.15 s, and the attempt was dropped.

## The last run

8aaa099c has all four remedies, and the changes that keep a saturated machine in the job. It ran with no setting, with the same seed, victim and timing, and gave the known hash (table k).
ce631d0 followed on the same VMs (table l). Another 94 VMs ran other jobs throughout, perhaps on the same hosts, and the median worker lost 11% of its time to its host.

| With one death | Whole job, s | Load | Round | Checkpoint | Recovery | Output |
|---|--:|--:|--:|--:|--:|--:|
| 8aaa099c, 40B links from zstd, fresh JVMs | 454.9 | 124.2 | 5.78 | 6.8 | 14.4 | 75.9 |
| ce631d0, 6.7B links from text, after a small job to warm up | 124.0 | 29.4 | 1.82 | 1.4 | 7.2 | 14.1 |
| The same on the first day's VMs | 71.7 | 15.8 | 1.02 | 0.9 | 4.6 | 8.8 |

So these VMs were 1.7 times as slow for ce631d0, while the main job took 1.34 times as long as on the first day. That suggests a gain of a fifth, but the two jobs need not
suffer alike from a busy host, and the earlier build was not run again beside it. No healthy machine was dropped or named slow.

- **Memory.** Tables took 209 GB in all, as `plan` foresaw, and 2,226 MiB on the fullest worker after the takeover. Until the death no executor was above 2.7 GiB resident,
  by `top`, which makes about 3.0 GB with its worker. Afterwards the peak was 3.31 GB at the median and 3.35 at most, so **the limit of 3.2 GB is missed after a recovery**.
- **Output** kept nearly every core busy for 50 to 70 s. On one worker the executor had a fifth of the core and the DataNode a sixth; the rest went to the tunnel, the kernel and the host.
  Only fewer bytes would shorten it.
- **Not run again on VMs:** URLs, which took 3.2 times as long as numbers where 3 was allowed, and hashed ids, which were 1.16 times as fast as in ce631d0 where 2 was wanted.

## On one machine

At 36f3f53, in turn with ce631d0 on a quiet 32-core machine, seed 60613, with `bench/graph/measure`. Ranks were bit-identical in all 24 runs.

| Case | ce631d0, whole process, s | Now | Ratio | Its median round, ms | Now | Ratio |
|---|---|---|--:|---|---|--:|
| `web` 500M | 17.9, 14.4, 13.9 | 12.3, 12.1, 12.1 | 1.19 | 217, 222, 219 | 168, 165, 159 | 1.32 |
| `rmat` 500M | 20.1, 14.0, 15.3 | 14.1, 14.8, 14.5 | 1.06 | 270, 221, 228 | 195, 189, 197 | 1.17 |
| Three hubs | 17.4, 13.0, 13.5 | 12.4, 12.1, 12.5 | 1.09 | 199, 186, 198 | 145, 130, 132 | 1.51 |
| `web` 67M on one core | 17.6, 18.1, 17.9 | 16.3, 19.1, 17.3 | 1.04 | 197, 205, 187 | 148, 184, 151 | 1.30 |

The aims were 1.7 for `web` and for one core, 2 for the round on `web`, and 1.3 for `rmat` and the hubs. Only the round with hubs meets its aim.

Again at ceaca53b, in the same way, with seed 70719. The one-core cases ran beside the others, each on a core of its own. All ranks were bit-identical.

| Case | ce631d0, whole process, s | Now | Ratio | Aim | Its median round, ms | Now | Ratio |
|---|---|---|--:|--:|---|---|--:|
| `web` 500M | 17.6, 13.8, 13.1 | 10.8, 11.4, 10.2 | 1.28 | 1.7 | 217, 209, 196 | 133, 143, 121 | 1.56 |
| `rmat` 500M | 14.9, 14.6, 12.5 | 12.8, 13.3, 12.3 | 1.14 | 1.3 | 224, 222, 182 | 154, 176, 153 | 1.44 |
| Three hubs | 13.7, 14.5, 11.6 | 10.5, 11.6, 11.0 | 1.24 | 1.3 | 192, 214, 159 | 107, 121, 111 | 1.74 |
| Hashed ids, shuffled | 32.5, 31.6, 26.5 | 26.8, 26.5, 22.9 | 1.20 | 2 | 417, 461, 370 | 374, 358, 320 | 1.16 |
| `web` 67M on one core | 24.6, 22.8, 22.9 | 16.2, 18.7, 16.4 | 1.40 | 1.7 | 260, 280, 348 | 141, 182, 145 | 1.92 |

Every aim for the whole process is still missed. Hashed ids peaked at 23.5 bytes an edge, where the aim was 20. A worker with 400M `web` edges and the heap of a 4 GiB
machine held 2.75 GB in all three runs. Alone, it has few external edges, and so needs less than one of 100 does.

Once more at e56b040f, with seed 81593, after one untimed run of each. All ranks were bit-identical.

| Case | ce631d0, whole process, s | Now | Ratio | Aim | Its median round, ms | Now | Ratio |
|---|---|---|--:|--:|---|---|--:|
| `web` 500M | 13.7, 12.3, 13.2 | 10.0, 10.1, 11.3 | 1.31 | 1.7 | 206, 193, 208 | 128, 126, 151 | 1.61 |
| `web` 67M on one core | 17.2, 17.4, 18.7 | 14.2, 14.8, 14.1 | 1.23 | 1.7 | 201, 213, 228 | 129, 140, 125 | 1.65 |
