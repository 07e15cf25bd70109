# An independent check of the records in the store

Date: 2027-01-10. The checker had written none of it, but read the code to aim the faults, and wrote the fixes. Nobody else has checked those.

Real processes, with three controllers and three workers, on three cores of a busy machine. Nine HTTP clients updated and read the counters throughout, at old and new clusters alike, and `verification/faults` judged the one record.
Taking an acknowledged update out of a new cluster's reads, and moving an old cluster's read of a table to the end, each made that verdict fail.

## The promises

From the brief, [records.md](../../docs/reference/records.md), [operations.md](../../docs/operations.md#after-most-controllers-lose-their-disks) and [security.md](../../docs/security.md#revoking).

1. The store alone gives back every acknowledged update and its id, tables, graphs, the frontier, jars and batch jobs.
2. A replaced cluster confirms nothing, answers no read and deletes nothing, whether it runs, wakes or starts later.
3. Controllers on empty disks take the store's records by themselves, and wait while it is away.
4. No update is confirmed while the store is full or away. What it loses is written again.
5. Without a store, a majority on new disks waits for `accept-records` unless it can show that it lacks nothing. It never serves older records.
6. No process takes a revoked node for a controller.
7. A hung disk blocks no election. What 0.3.0 stored opens whole.

## The runs

The first six began with 30313d9d or a little later. Their repeats and the others had the fixes. The store is a directory unless named.

| Run | Promise | Result |
|---|---|---|
| Every disk erased in place, under the whole load of `verification/faults` | 1, 3 | Every answer right. **It failed on progress:** PageRank moved after 120 s, not 60. A load without faults took 40 s on those cores, so this is taken for a delay. The run ended there, after one of three faults |
| Every disk erased, then `--from-store` | 1 | Holds, with a user's serving and batch jars, a frontier, two tables and a graph with its column. The batch job had no checkpoint yet |
| The old cluster runs, is paused with a cancel and a drop on their way, restarts, restarts empty; two `--from-store` at once; seven kills during the start | 1, 2 | Holds, for 2,695 acknowledged updates, with Java readers of a table too |
| The controllers are replaced elsewhere, and the old ones wake | 2, 3 | **[Updates were lost](../bugs/stores/replaced-controllers-take-the-records-back.md).** Holds after the fix |
| The old cluster starts with another store | 2 | **[It confirmed an update](../bugs/stores/another-store-lifts-the-fence.md).** The fix is tested only in the simulator |
| The store is put back | 4 | **[Nothing could start from it](../bugs/stores/store-is-put-back-under-its-records.md).** Holds after the fix. The halt that it also describes was seen only in the simulator |
| 0.3.0 on s3proxy is killed under load, upgraded, erased, and started from the store | 1, 7 | Holds. The batch job began again, as after any upgrade |
| The same on HDFS, with no upgrade | 1 | **Not judged.** Beside two other clusters, a step of its preparation failed, unexamined, and it was stopped before the new cluster was up. So no run saw a batch job go on from a checkpoint |
| The store is full or unmounted, with a change of leader | 4 | Holds |
| The store is full, every disk is erased, then `--from-store` | 1 | Nothing acknowledged was lost. **Open** (`RecordsInStoreTest.readAheadOfAFullStoreIsNotUndoneByTheLossOfEveryDisk`): six unacknowledged updates that reads had shown were undone, with no wait and no word. The guarantees say that what a read saw is never rolled back |
| Every disk is erased, and the store is unmounted | 3 | **Open:** "there is no job named counters" (`erased-cluster-without-its-mount-answers-as-new`). All was back with the mount |
| Two of three controllers' disks, with the third up, restarted or behind | 3, 5 | Holds. With a store no operator was needed. Without, the leader waited, and refused `accept-records` when a worker knew better, until the disks were put back |
| A revoked controller runs at its address, for new commands, Python clients and a worker | 6 | Holds. One claim of progress failed, and was wrong: after all were down, two controllers wait for the third, as documented |
| `verification/upgrade/check` from 0.3.0 | 7 | 42 of 42 checks hold |

Not run: a hung disk, YARN, five controllers, cuts of the network, and the fence on S3 or HDFS.
`cluster up` of a replaced cluster, or of the loser of two, says "Up" and exits with 0. Only `status` and requests say that it is fenced.

## The changed tests

| Test | Verdict |
|---|---|
| `ControllerDisksTest` | The same values, and now the wait as well. `withoutAnOperatorNoAnswerLacksAWrite` would pass with no answer at all. `putBack` gives all disks new ids, so disks that return with their own are left to the run above |
| `two_of_three_controller_disks`, `SimulatedEnsemble`, `NettyNetworkTest`, Python's revocation test, `YarnIT`, `MachinesThatGoIT`, the two moved cases | As strict, or stricter |
| `growth_with_lost_disks`, `growth_with_lost_stragglers`, `two-disks-lost-as-cluster-grows` | As strict on losses. **Weaker on progress,** as the new rule is: they accept the records at once, and do not claim that an operator was needed |
| `RisingValues.requireAll` | As strict on acknowledged updates. **Weaker on progress:** after any earlier outage it gives `resume --from-store`, whether or not a read had shown more than the store has. A needless wait would pass. Its invariant never checks that what a read saw stays |
| `yarn-ends-a-cluster-unasked`, `ArchitectureTest` | Relaxed only as far as the design changed. The case does not let a queue's lifetime run out |
