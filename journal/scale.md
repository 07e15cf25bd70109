# What broke first at each size

One-core VMs with 4 GiB, whose processors differ by up to 2.5 times and whose network is tunnelled. The figures
are in [scaling](../docs/scaling.md), and every run's events in `bench/results/cluster/`, the failed ones too.

## 8 machines: bytes

The first run worked. A checkpoint of 22 MB a machine made the round beside it twice as long, and the bare
exchange in the baselines puts a byte at about 7 ns of processor at each end. So values are now bit-packed on
their way. The same job took 65 s in fresh JVMs and 39 s the second time.

After a silent death a round went from 0.59 to 0.85 s. The lost partitions had been dealt out evenly, so the
slowest survivor got its share of them. They now go to whoever has been fastest, up to an even share.

## 64 machines: the slowest machine

A round took 1.08 s, and two profiled machines were idle for 42% and 63% of it. **Wrong guess: that the second hop
would be the cost of size.** Two hops took 1.06 s a round against 1.08 direct (one run each, and the first had moved
one slow worker away), because a typical machine has time to spare for relaying. Direct exchange stays up to 80
workers only because it has fewer parts; the threshold was not measured more finely.

**Combining at the relay was not built then** ([it was later](relays.md)). By arithmetic on the `web` graph's law of popularity, a sender's 6.7M
links that leave their sites have about 66% distinct targets, and a row of 25 senders about 50%. That saves a
quarter of the second hop, an eighth of the bytes, on machines that are not short of time. `rmat` on 1,000 machines
would gain far more in bytes, but there a round is mostly waiting.

Slow workers were moved away one at a time, at a second or more each. One move now takes all the slowest, up to
one in 25. On 600 machines that cost 6.6 s and the rounds after it were hardly shorter: which machines are slow
changes within a job. It is not clear that this move pays at that size.

## 600 machines: paths, and HDFS

| Run | What happened | What was changed |
|---|---|---|
| 1 | Five epochs and 53 s before loading, each ended by a broken path; then a machine fell silent during output. 173 s | A stream goes through a neighbour ([membership](membership.md)) |
| 2 | Loaded in 24 s and had done 30 rounds by 88 s; then writing took 68 s, where a writer had used up its tries and sat out Hadoop's minute. 154 s | |
| 3 | Loading took 200 s: one machine could not reach the DataNodes of three blocks, a minute each. Stopped | Hadoop's socket timeout is 4 s |
| 4 | Five epochs again, in spite of detours; two machines could not write. Stopped at 200 s | |
| 5 | A machine destroyed in round 14. Recovery took 29 s, because each new epoch met further broken paths; two machines could not write. Stopped at 170 s | Seats are kept across epochs; every path is tried at an epoch's start; detours prefer common neighbours; a worker that cannot reach the store is left out; exclusions last longer on large clusters |
| 6 | With 16 machines drained by hand: no fault, and 40 s of writing. 129 s | |

**Wrong guess: that broken paths are scattered.** A few machines, more as the hour went on, could use the paths that
they had but make almost no new ones. A detour through a neighbour chosen at random cannot reach such a machine, and
numbering the workers afresh in each epoch gave it 50 new neighbours. HDFS is the worst thing to run on such a network:
every block picks two DataNodes at random. The changes after run 5 were never run on the 40 billion links.

**The 4 s timeout was taken back** (88485f3). In the independent check, 96 workers wrote to one DataNode at once and
jobs failed in their output. That DataNode's disk turned out to be too small for so many open blocks, so the timeout
may not have been the cause, and a test written to show it passed with and without the change. But it does fail a write
to a DataNode that is only busy, where waiting costs only time. Run 3's stall can therefore happen again; a site can set
`dfs.client.socket-timeout` itself, and readers ought to have a short one of their own.

## 1,000 machines: blame

One machine was left with an older build by a failed copy. It sent heartbeats but could not read an epoch's plan. Its
parent in the tree reported the path, both ends were equally to blame, and the tie went to the parent. With seats now
kept, the last worker took the parent's seat and was blamed in its turn: twelve healthy machines in 100 s. The ledger's
run shows the same procession of names. The tie now goes to the end that does not answer (a92bd1b), which has not been
run at this size. The simulator had not found it: its broken paths are between two given machines, so leaving out
either one cures them.

Once past that, 978 workers loaded 500M links in 5.8 s and ran 30 rounds. The output never finished: five times a
worker could not reach HDFS and was left out, and each time all wrote again.

## What to try next

1. Keep the parts that were written when an epoch ends in a pass, so that one worker's failure does not repeat all.
2. Have idle workers try paths to each other and to the store, so that a job starts without the bad machines.
3. Leave out every worker that fails to write in one go, not one for each epoch.
4. Cut ranges by each machine's speed: since done, in [uneven-machines](uneven-machines.md).
5. A checkpoint at Larkspur's load takes a round or more, even as [stripes](stripes.md).
