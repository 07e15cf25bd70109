# Independent checks of d27a8df6, and of the fixes that followed

Three checks found 24 new bugs in d27a8df6, and five checks of the fixes found 13 more. [The known issues](../../README.md#known-issues) and [the open failures](../open-failures.md) have what remains.
Every check found something, so expect more. All runs shared one machine of 32 cores, whose load average was mostly between 50 and 150.

| Check | Found | Open | Not tried |
|---|---|--:|---|
| The core | 5 losses under notice | 0 | Full or hung disks, slow links, damaged stores, the frontier |
| Clients and connectors | 12: a loss, ten wrong answers and a stop | Parts of 2 | Iceberg's equality deletes, HA NameNodes, the Java client |
| The operator's tools | 7: five losses and two stops | 0 | S3 and HDFS, a frontier's restore |
| Fixes of notice, moves and leases | 1 | 0 | Drains under notice |
| Fixes of YARN, restores and outputs | 2, of which a fix had caused 1 | 0 | Iceberg, Kerberos, S3 |
| Fixes of inputs | 5, all caused by fixes | 0, but five narrower old bugs are back | ORC, real Spark |
| Fixes of stores | 3, all caused by fixes | 2 stops | Real NFS, HDFS |
| The last fixes | 2 | 1 stop | Iceberg, older backups with `--jar` |

The last fix, for [dates with a zone](../bugs/input/date-with-a-zone-or-weekday-is-ordered-as-prose.md), was checked by nobody else.

## Clients' requests against the promises

Five clusters of d27a8df6 met 113 episodes of faults, under 6,735 acknowledged updates, 7,320 reads, 8,261 lookups and 187 jobs. The records show no wrong answer, and the checker caught each of 12 falsifications in every record.
They bear on 54 of a list of 200 promises, many only in part. The core's five bugs were found by reading, and the random faults met none of them.

## Runs

**This is no whole check.** The main clusters were not run, nor were these 16 of the 133 scenarios: `many_workers`, `moves_of_changes_and_centroids`, `moves_of_cleaned_links`, `kill_in_each_phase`, `kept_graph_races`, `kept_graph_in_a_store`, `kept_numbers_with_a_slow_store`, and those named `*_on_bad_hardware` or `*_under_fire`.
[Earlier runs](83fa6cce.md) covered all but the first. The seed was 66001.

| Commit | What | Outcome |
|---|---|---|
| a5b2562e | 107 scenarios | Held |
| a5b2562e | `five_controllers`, `outside_record_and_checkpoints`, `moves_of_the_ledger`, `one_child_at_a_time`, `renewal` | **Missed time limits** while other work raised the load average to between 300 and 580. Each held in one further run, on fb27cabd, at about 100 |
| a5b2562e | `chains_with_a_store` | **Failed,** and was not run again. All five workers were erased 1.3 s after a job's load, and the store had no checkpoint yet. The job started again from its input, and its answer was right |
| a5b2562e | `store_in_files` | **Failed,** and was not run again. One job of four [gave up its checkpoint while the store came and went](../bugs/stores/flapping-store-costs-a-batch-checkpoint.md); its answer was right. A controller also found its port taken at the start |
| a5b2562e | `upgrade_with_only_a_witness` | **Void:** it was given 13fc7636, which has no witnesses, and fails so on 356f5e24 too. From 05501d78 both upgrade scenarios held on fb27cabd |
| fb27cabd | `damaged_input_files` | Held |
| fb27cabd | `full_disks_under_input` | **Failed:** with every disk full, [the job was still trying after 180 s](../bugs/job-fate/chance-prolongs-the-wait-for-full-disks.md) |
| fb27cabd | The simulator, seeds 71001 to 73000 | Held |
| a5b2562e | `verification/upgrade/check` from 13fc7636, 05501d78 and 356f5e24 | 42 of 42 each |
| 6a7ed43b | 273 cases of a review of 0.2.0 | 257 held. Three are known issues. Five set themselves up in ways that fixes have ruled out, and their replacements hold. Seven no longer apply. One could not be set up under load, and then held |
| a5b2562e | The other 181 fixed cases that CI does not run | 174 held, and three more once they were given the packages that they need. One of YARN had not ended. Three were not set up: for Slurm, for a build before 13fc7636, and `failed-candidacy-leaves-no-leader` under load |

## Changed tests

Each was read by someone who had not changed it. Those not named here were as strict, or stricter.

| Test | Verdict |
|---|---|
| `SavedStateIT.copiesInTheStoreReplaceEveryWorkersDisk` | Accepted. It now drains the emptied workers, as an upgrade from a copied controller demands. In place, the same recovery needs no operator; that was run by hand |
| `ServingStateTest`, a restore's wait for a mount | Accepted. It demanded a wait beyond the command's timeout |
| `YarnIT` | A default store had weakened it. It is as strict again |
| `NotFiniteValuesTest`, `ExportedFilesTest`, `AmbiguousTextTest` | Weaker where a fix was undone. Those rows are now expected to fail, or demand a refusal |
| `backup-outlasts-its-timeout-beside-a-dead-mount` | Weaker than the check's own case, which demanded that the backup succeeds. The wait is a known issue |
