# Independent checks of 83fa6cce, and of the fixes that followed

Three checks found 13 new bugs in 83fa6cce, and others read the fixes. [The known issues](../../README.md#known-issues) and [the open failures](../open-failures.md) have what remains.
All runs shared one machine of 32 cores, whose load average was mostly between 40 and 200.

| Check | Found | Open | Not tried |
|---|---|--:|---|
| The core | 2: a pass that mixed two versions, and a wrong exit status | 0 | Shortcuts, mailboxes beyond the heap |
| Clients and connectors | 8: seven wrong answers, and a refusal | 0 | The frontier's TLS, Spark's tasks |
| The operator's tools | 3: two losses, and a drain that never ended | 0 | Faults in promote and drop, readiness, most of the changelog's steps |
| Fixes of commits, retries and guards | 3 | 0 | Revocation, the frontier's repeats |
| Fixes of stores, churn and renumbering | 1, which a fix caused | 1 | Churn, notice and cuts were only read |
| Fixes of inputs | 7, of which the fixes had caused 4 | 1 | ORC, WAT, conditions and redirects were only read |
| The later fixes, in two checks | 5, of which a fix had caused 1 | 5 | YARN, drains, passes over `LATEST` tables and mounts were not run |

## Clients' requests against the promises

Eight clusters of 83fa6cce met 201 faults, under 95 jobs, 780 updates, 815 reads and 483 lookups. The records show no wrong answer, and the checker caught each of 36 falsified records.
Of a list of 200 promises, 9 held, 53 held in the part that was tried, and 134 were not judged. Four were broken, by the core's two bugs.

## Runs

With [the earlier runs](25a9d41d.md), every part of `check` but `many_workers` has run since 0.2.0. That is no whole check of any one build.

| Commit | Seed | What | Outcome |
|---|--:|---|---|
| d0aca871 | 64201 | `loading_text`, `drains_outlast_leaders`, `full_and_hung_disks`, `spare_holders`, `failed_jobs_keep_two_spares` | Held |
| 83fa6cce | 65001, 65002 | Two main clusters, with at least 67 faults each | Held |
| 83fa6cce | 65003 | The third, with 67 faults | **Reported 13 violations** of `one-lease`. The check was wrong, as below; with the new one the same record holds |
| 83fa6cce | 65001 | `damaged_graphs`, `failing_executors`, `healthy_machines`, `restored_checkpoint_is_repaired`, `phases_on_files`, `phases_on_hdfs`, `phases_on_s3`, `dead_datanodes`, `output_loses_power`, `ranks_replaced_in_place`, `store_refuses`, `steered_frontier`, `submitted_and_cancelled`, `published_tables`, `backups`, `ordered_frontier`, `http_roles`, `large_answers`, `whole_model`, `restart_after_long_silence`, `large_checkpoint_files`, `large_checkpoint_files_on_racks`, `failed_job_loses_every_disk`, `one_full_disk`, `one_hung_disk`, `nights_of_numbers`, `moves_of_the_ledger` | Held |
| 83fa6cce | 65001 | `full_disks_under_input` | **Failed,** as on 356f5e24, for [a bug](../bugs/job-fate/chance-prolongs-the-wait-for-full-disks.md). Held on 8e0a1f9e |
| 83fa6cce | 65001 | `damaged_input_files` | **Failed,** as on 356f5e24: its graph with names had no files to damage. The changed scenario held on 8e0a1f9e |
| ec926a5b | 65101 | `many_workers` | Stopped before any fault: beside other work it used up the machine's 125 GB and its 32,768 threads. Other runs of that quarter of an hour were void |
| b0587206 | 65201 | `notice_under_load`, `moves_of_ranks`, `copies_after_notice`, `loading_text`, `copies_on_three_workers`, `slow_link`, `flapping_workers`, `revocation` | Held |
| b0587206 | 6511 to 6520 | PageRank under churn on six workers: 100M numbered links and 15M with URLs, with and without a store. Each of the 40 met two of eleven kinds of fault in turn, none more frequent than every T/4 | All 80 jobs ended with the bits of a run without faults |
| 83fa6cce | 6501 to 6503 | The same | 23 of 24 did. Under `drain-T/4` on overloaded cores one had not ended after 12 T |

## Changed tests

Each was read by someone who had not changed it. Those not named here were as strict, or stricter.

| Test | Verdict |
|---|---|
| `one-lease` | It took the order in which replies arrived for that of the leases, though a cut had held one up. Of 17,030 planted double leases both versions caught 16,950, only the new one 37, and only the old one 10, which fit the order that is now allowed |
| `damaged_input_files` | Accepted. A larger graph with URLs must now have the files |
| `NumberingTest.thirdDeathInALoadFindsCopies` | `ChurnTest` replaces it, and is stricter, but only for deaths late in a load |
