# Rereading the whole tree

Date: 2027-01-04. Status: standing.
`LinksView` is no longer in the code.

**The problem.** 71,000 lines had been written quickly, and most had been read only by their authors. One package had 56 files and
another 41, and the leader's `JobRun` was growing into the coordinator that does everything. Every check had passed, so we
expected to find bad shapes and few bugs.

**How a split was shown to be harmless.** The simulator prints counts of all that happened in its runs. A change that only moves
code must leave those of seeds 1 to 3,000 exactly as they were. That is quick, and catches a changed order of messages, which no
assertion would. It is blind to threads, real stores and cost, so someone else then read the changes for those.

**Wrong guess: that there would be few bugs.** There were over thirty, though the last check from outside had found no broken promise. Few
were in a protocol. They lay where input is odd, or where something is too large. These could lose data or give a wrong answer:

| Bug | Fixed in |
|---|---|
| A kernel that caught an exception out of `sendAlong` sent the round before's values. One that caught a failure to create a Parquet part left the part out | 2584690 |
| Without `--overwrite`, publishing could delete a user's `_staging-notes`, and another program's `_SUCCESS` | 013d3a7 |
| `--overwrite` deleted an input that lay in the output, if a symbolic link or another spelling hid that | 5dff82b, 206729e |

And these could stop a job, or its clients:

| Bug | Fixed in |
|---|---|
| Outside calls whose replies outgrew a round [failed a serving job](../decisions/frontier-retries.md#answers-that-outgrow-a-round) | ffd07d1, 790d8d7 |
| One client whose clock was ahead could have [everybody's updates refused](../decisions/table-stores.md) | a4ddaee |
| A read across two HDFS blocks never gave up on the one that was out of reach | 00664e9 |
| After four reads that met a full heap, a worker served no more checkpoint files | fc66a15 |
| Many task threads, each taking a slab at once, had a small graph refused for want of memory | adf2ebb |

**What the tidying itself broke.** Splitting `Peers` made one tick walk every unanswered connection. The counts were the same, but a
planted bug took 450 s to catch in place of 25, which several of us put down to a busy machine (06c52a8). Accepting `hdfs:/x` opened one
more way past the check on an input inside the output (5dff82b). And moving a class silently drops its line in `compiler.json`, which a test now catches.

**What was tried and kept as it was.** `LinksView` has two loops that look alike: merged, rounds were 1 to 3% slower, which is near
the noise. Bad paths are [handled in three places](../decisions/membership.md), each of which sees a fault that the others cannot; that is reasoned, not tried.

**What it cost.** Before (848acbe) and after (ba418ea), in turn on 16 cores of one VM, on a fresh seed, with the same bits:

| | Before | After |
|---|--:|--:|
| The main job, six runs each, s | 14.9 (14.1 to 16.2) | 13.1 (12.5 to 14.5) |
| The same on one worker of 16 threads, three runs each, s | 14.1 (13.6 to 14.5) | 13.0 (12.3 to 13.9) |
| The frontier at 200,000 URLs a second from 10M, three runs each: p99, ms | 109 (100 to 149) | 99 (89 to 105) |
| Its stall when a worker is killed, s | 2.07 (1.99 to 2.18) | 2.08 (2.05 to 2.32) |

So nothing got slower. We did nothing to make the main job faster, do not know why it was here, and claim no gain: in
[its own benchmark runs](../../docs/performance.md) it takes what it took before.

**And the check found more, each time that it was repeated.** One run showed [an interval that starved a job](../decisions/snapshot-cut.md). The next
broke the promise of progress, with [a leader that reached only its ZooKeeper](../decisions/leadership.md) and
[a grace that only doubled](../decisions/frontier-retries.md#a-grace-that-only-doubled). None came from the tidying: a fresh seed had drawn a fault that no earlier one had, or
met slower machines. We should expect further seeds to find further things.
