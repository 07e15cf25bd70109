# What broke first at each size

Date: 2027-01-04. Status: standing.

One-core VMs with 4 GiB, whose processors differ by up to 2.5 times and whose network is tunnelled. The figures
are in [scaling](../../docs/scaling.md), and every run's events in `bench/results/cluster/`, the failed ones too. The first
four sections are about the runs in `first-tries` there.

## 8 machines: bytes

The first run worked. A checkpoint of 22 MB a machine made the round beside it twice as long, and an exchange
over bare sockets puts a byte at about 7 ns of processor at each end. So values are now bit-packed on
their way. The same job took 65 s in fresh JVMs and 39 s the second time.

After a silent death a round went from 0.59 to 0.85 s. The lost partitions had been dealt out evenly, so the
slowest survivor got its share of them. They now go to whoever has been fastest, up to an even share.

## 64 machines: the slowest machine

A round took 1.08 s, and two profiled machines were idle for 42% and 63% of it. **Wrong guess: that the second hop
would be the cost of size.** Two hops took 1.06 s a round against 1.08 direct (one run each, and the first had moved
one slow worker away), because a typical machine has time to spare for relaying. Direct exchange stays up to 80
workers only because it has fewer parts; the threshold was not measured more finely.

**Combining at the relay was not built then** ([it was later](../decisions/relays.md)). By arithmetic on the `web` graph's law of popularity, a sender's 6.7M
links that leave their sites have about 66% distinct targets, and a row of 25 senders about 50%. That saves a
quarter of the second hop, an eighth of the bytes, on machines that are not short of time. `rmat` on 1,000 machines
would gain far more in bytes, but there a round is mostly waiting.

Slow workers were moved away one at a time, at a second or more each. One move now takes all the slowest, up to
one in 25. On 600 machines that cost 6.6 s and the rounds after it were hardly shorter: which machines are slow
changes within a job. It is not clear that this move pays at that size.

## 600 machines: paths, and HDFS

| Run | What happened | What was changed |
|---|---|---|
| 1 | Five epochs and 53 s before loading, each ended by a broken path; then a machine fell silent during output. 173 s | A stream goes through a neighbour ([membership](../decisions/membership.md)) |
| 2 | Loaded in 24 s and had done 30 rounds by 88 s; then writing took 68 s, where a writer had used up its tries and sat out Hadoop's minute. 154 s | |
| 3 | Loading took 200 s: one machine could not reach the DataNodes of three blocks, a minute each. Stopped | Hadoop's socket timeout is 4 s |
| 4 | Five epochs again, in spite of detours; two machines could not write. Stopped at 200 s | |
| 5 | A machine destroyed in round 14. Recovery took 29 s, because each new epoch met further broken paths; two machines could not write. Stopped at 170 s | Ranks are kept across epochs; every path is tried at an epoch's start; detours prefer common neighbours; a worker that cannot reach the store is left out; exclusions last longer on large clusters |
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
parent in the tree reported the path, both ends were equally to blame, and the tie went to the parent. With ranks now
kept, the last worker took the parent's rank and was blamed in its turn: twelve healthy machines in 100 s. The ledger's
run shows the same procession of names. The tie now goes to the end that does not answer (a92bd1b), which has not been
run at this size. The simulator had not found it: its broken paths are between two given machines, so leaving out
either one cures them.

Once past that, 978 workers loaded 500M links in 5.8 s and ran 30 rounds. The output never finished: five times a
worker could not reach HDFS and was left out, and each time all wrote again.

## The second time

Between the two, we built [detours over existing paths](../decisions/membership.md), [heartbeat relays](../decisions/heartbeat-relays.md),
[steered pipelines and kept parts](../decisions/hdfs-output.md), [shares by speed](../replaced/uneven-machines.md), [stripes](../decisions/stripes.md) and
[combining at relays](../decisions/relays.md). One cluster of VMs then grew from 204 to 264, 608 and 1,000 machines, at 217e1e0.

**What was cured.** On 64 and 256 machines, 55 jobs ran unattended, and none met a fault that we had not caused. On 600, the first
small job met one bad machine and some that could not write, and left them out. After that no path between workers ended an
epoch. A death cost one epoch and 7 to 9 s of recovery, where it had cost three and 29 s. Output took 13 to 15 s, where it had taken up to 68.

**What broke first on 600: loading.** It took 66, 43, 153 and 32 s, against 20 on 64 machines. In the second, `status` showed most
workers parsing for 15 to 19 s and the last until about 23, and then over 13 s of shuffling and building. The third and
fourth lost five epochs of 25 s each to a worker that could reach none of a block's three DataNodes. So something was still read
from afar, over new paths. It was not whole splits, as we first thought, but [a few bytes at their edges](../decisions/split-boundaries.md). The
loads of 66 and 153 s fit the same cause, but that is a guess. **Wrong guess: that reading where the data lies was settled**, on
the evidence of 19 machines whose paths all opened.

**Rounds took 1.8 to 1.9 s**, against 1.4 to 1.6 the first time, and were slower on 64 as well. The two machines that we sampled lost
15 to 26% of their time to their hosts. We did not run the old commit in turn, so a cost of the new code is not ruled out.

**What broke first on 1,000: the NameNode's machine.** It already had paths to 600 others. When 392 more DataNodes started at once, it lost
those to the controllers and opened none to the newcomers, and stayed so for the four minutes that we could pay for. HDFS is the
one star that is left. The client ran there too. No job ran.

**Our own mistakes.** To save machine time, the last three runs on 600 overlapped with adding VMs, which may have hurt their paths. And
there was no case for 1,000 machines that needed no HDFS; one improvised for a local directory was rightly refused.

## What to try next

1. Run the main job again, now that a generated file lies whole on its holders. Generate eight files a part, so that eight machines
   share a dead one's evenly. If loads still stall, hand a split that cannot be read to another worker within the epoch.
2. Log each loading step's slowest worker in the events. Two of four loads on 600 are unexplained for lack of it.
3. Time d754b89 and the present code in turn on the same 64 machines.
4. For 1,000 machines, start DataNodes a few at a time, keep the client off the NameNode's machine, and have a case without HDFS.

With the best load that we saw (32 s), these rounds and this output, a run with a death would still take about 130 s. Two minutes also
needs the rounds of the first runs.
