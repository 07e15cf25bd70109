# Independent checks of 356f5e24, and of the fixes up to f02206e9

Three checks found 23 new bugs in 356f5e24, and all are fixed. Four more read the fixes, and found 19 bugs in or beside them, of which five are [still open](../../README.md#known-issues), two of those only in part.
Nobody has yet tried to break the fixes of those 19, or the last fixes of inputs. All runs shared one machine.

| Check | Found | Not tried |
|---|---|---|
| The core | 4: two plans of one load mixed, a batch job changed versions, and two losses during notice | Store outages, old disks, drains, upgrades |
| Clients and connectors | 12: a refused job that ran, seven wrong readings of files and frames, and four others | NameNode failover, the frontier under faults |
| The operator's tools | 7, in `backup`, `restore` and `yarn down` | HDFS, network cuts |
| Fixes of the store and notice | 3; one is open | Given-up checkpoints, drains, graphs, damaged files in the store |
| Fixes of retries, frames, the frontier and formulas | 6 | Pins, final refusals, built graphs, warnings of expiry, the dashboard |
| Fixes of inputs | 5; two are partly open | HDFS, Iceberg's deletes, tables with two logs |
| Fixes of controllers | 5; two are open | Network cuts |

## Clients' requests against the promises

On 356f5e24, four clusters met 84 faults under 7,867 requests and 48 batch jobs. The records show no loss or wrong answer, and the checker caught each of seven falsified records.
They cover updates, reads, checkpoints, published tables and kept graphs, which is under a fifth of the promises. No promise about time was judged.
Three jobs had not ended after 300 s of constant faults on overloaded cores, and were not run again.

## Runs on the fixes

| Commit | What | Outcome |
|---|---|---|
| 356f5e24 | `check --short --seed 58116`, which once crashed the check | Held, with 13 faults |
| 8fa95bc2 | The 105 cases that showed bugs in 356f5e24 | 98 hold, and three still show. Four cannot be set up now that confirmations wait for the store; their replacements in `verification/cases/fixed` hold |
| f02206e9 | `verification/upgrade/check` from 13fc7636, 05501d78 and 356f5e24 | 42 of 42 each |
| f02206e9 | A main cluster, seed 63001, 34 faults | **Failed `rejoin`:** five paused workers ended on SIGHUP, in the second in which the shell that had started the check exited. All else held |
| f02206e9 | The same seed, detached from the shell | Held |
| f02206e9 | The 103 fixed cases that CI does not run | 98 hold. Two [show again](../bugs/controller-disks/two-lost-machines-need-an-operator.md). Three could not be set up: one needs Slurm, `circle-of-loans-fails-a-lender` never ran short of memory, and `failed-candidacy-leaves-no-leader` got no status within 3 s |

No other scenario ran on f02206e9, and no whole check.

## Changed tests

Each check compared the tests that its fixes had changed with their earlier form, by reading. Those not named here were as strict.

| Test | Verdict |
|---|---|
| `expect_exit`, `tables_in_a_store`, `SavedMeansDurable`, `SkippedCheckpointsTest`, and three of the replaced cases | Weaker at first. Their authors tightened them, and another reader confirmed that. `expect_exit` allowed 0 or 3 if the store was not current, until [a later check](changed-tests-0.3.0.md) |
| `kept_graph_in_a_store` | Was weaker: a successful `graph rollback` ran only in the simulator, until [a later check](changed-tests-0.3.0.md) added a case |
| `ControllerDisksTest` | **Weaker on purpose:** after two of three disks and a worker are lost, it demands silence until a drain |
| `QueueKeysTest` | As strict, but no longer completes a URL with a backslash after an upgrade |
| The verdict of `drained-full-disk-is-awaited-for-an-hour` | Accepted by [a later check](changed-tests-0.3.0.md) |
