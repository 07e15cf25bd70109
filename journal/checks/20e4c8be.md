# The checks of 20e4c8be, and of its fixes

Three checks of about an hour found 16 new bugs in 20e4c8be. Four more read the fixes, and found 27 bugs in or beside them, of which 21 had come with a fix. All ran on real processes, on one overloaded machine. [The known issues](../../README.md#known-issues) have those that are open.

| Check | Found | What held |
|---|--:|---|
| The core | 4 | A self-checking random job through about 55 faults; spilled tables under drains; six k-means jobs, bit for bit |
| Clients and connectors | 5 | Seven recorded runs with 124 faults: 4,750 acknowledged updates, 9,100 reads of published tables, 61,000 items and 23,500 leases of a frontier. No bug was planted to test that checker |
| The operator's tools | 7 | SeaweedFS as store, output and backup under 20 faults; upgrades and restores from 0.2.0 and 0.3.0; starts from a store on HDFS. Single runs |
| The fixes to memory, the frontier and Parquet | 3 | Spilled tables under 33 faults; Parquet from 70 writers' settings; 30 jobs in one reused executor; a frontier's upgrade from 0.4.0 with kills |
| The fixes to records, copies and stores | 8 | Changes among three stores and none, under load and faults; controllers as third disks, with two disks erased. Not on HDFS or YARN, nor with five controllers |
| The fixes to input and kept graphs | 12 | `leiden`, `walks` and kept parts against runs on files |
| The fixes of those finds, for a quarter of an hour | 4 | 90 builds of a graph under 14 kills; a spilled table with large values. The last fixes to the records were only read |

The worst that came with a fix lost updates with no fault: [a large value in a spilled table](../bugs/memory/large-value-loses-other-keys-of-a-spilled-table.md). The random test beside that code had only small values.

The whole fault check did not run, and nor did a simulated workload of an operator's steps with stores. No speed was measured on a quiet machine.

## Tests that changed

Each verdict is that of a check that did not write the change.

| Test | Change | Verdict |
|---|---|---|
| `former-store-keeps-records-that-pass-for-the-latest`, and three of `RecordsInStoreTest` | A store that is away is left only after `accept-records`, and keeps its fence | Stricter on safety. They no longer demand progress without an operator |
| `RecordsInStoreTest.recordsThatAreAwayHoldUpOnlyUpdates` | In a store that refuses writes, a cancelled job's files must now go | Reversed, since a full store must be freed |
| Thirteen tests of copies | No controller can stand in, as none could before | As strict |
| Four tests of copies, and rows of `SafetyTest` | They demanded two copies, and now demand three | Stricter |
| `AcknowledgedSurvivesTwoDisks` | Relaxed for a drained lost worker, which hid a loss. It was put back with that fix | |
| `SavedMeansDurable` | A recorded turn to the store lowers the announced round | Slightly relaxed |
| `PlantedBugsTest`, `MembershipTest` | Nothing plants a missing grace in `Membership` now, and the test counts the copies itself | Slightly weaker |
| Rows on stray headers in a crawl, and seven layouts of `ChangeBatchesTest` | A bad record, or a refusal, in place of a refusal or a reading | The rows are weaker, and hid a swapped header, which has its own row now |
| The copy of `drain-of-a-stopped-worker-trusts-empty-disks` | The controller has no room, or it would stand in | It first filled the wrong directory, and tested nothing. Corrected as the check did, it holds |
| `FullHoldersTest` | No controller can stand in | As strict |
| `OpenedRunsTest` | All workers have one limit, and one key's record is damaged. It had depended on which worker restored the table | As strict |

`SavedStateIT` failed on a first archive of 0.4.0, in which one stream's URLs had been saved in another order than they were sent. The archive was made again, with one URL at a time.

`RepairsTest` failed too, and was left as it is: a recovered load spent a needless step on dropping the samples of an earlier epoch.
