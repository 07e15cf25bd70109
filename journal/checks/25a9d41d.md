# Independent checks of 25a9d41d, and of the fixes up to 3c2b606e

Three checks found 25 new bugs in 25a9d41d. Five more read the fixes, and found 28 bugs in or beside them. [The known issues](../../README.md#known-issues) and [the open failures](../open-failures.md) have those that remain.
All runs shared one machine of 32 cores, whose load average was mostly between 60 and 200.

| Check | Found | Open | Not tried |
|---|---|--:|---|
| The core | 4: two losses during notice, input that was called saved too early, and a job that waited beside a sound store | 0 | Shortcuts, hanging reads. Relays and stripes may not have been reached |
| Clients and connectors | 12: eleven wrong readings of input, and a refusal | 0 | Spark's tasks, `dedup`, the frontier's delays |
| The operator's tools | 9, in `--store`, commits and backups, with MinIO and HDFS | 1 | Faults during an upgrade, promote, drop, kept graphs |
| Fixes of credentials, retries and lost time | 5 | 0 | Recorded refusals, repeated completions |
| Fixes of copies, notice and commits | 5 | 0 | Late listings on real disks, HDFS |
| Fixes of controllers and of a job's fate | 3 | 0 | YARN, readiness, slow workers |
| Fixes of inputs | 9, of which the fixes had caused 8 | 0 | Edits during a load, a resume across an upgrade |
| The fixes of those 22 | 6 | 4 | YARN, HDFS, WAT, readiness, dated directories |

## Clients' requests against the promises

Seven clusters of 25a9d41d met 87 faults, under 2,167 updates, 3,471 reads, 2,811 lookups, 307 leases, 7 backups and about 100 batch jobs. The records show no wrong answer, and the checker caught each of ten falsified records.
Of a list of 200 promises, 14 held, 101 held in the part that was tried, and 75 were not judged. Ten were broken, by the core's four bugs. One cluster also [waited for an operator](../bugs/controller-disks/two-lost-machines-need-an-operator.md).

## Runs

98 of the 133 scenarios of `check` held, on three builds. That is no whole check of any one.

| Commit | Seed | What | Outcome |
|---|--:|---|---|
| 25a9d41d | 64001 | `five_controllers`, `three_controllers`, `outside_record_and_checkpoints`, `notice_under_load`, `moves_of_the_ledger`, `moves_of_ranks`, `moves_of_changes_and_centroids`, `moves_of_cleaned_links`, `kept_urls_on_bad_hardware`, `own_jobs_on_bad_hardware`, `kept_numbers_with_a_slow_store`, `new_jobs_on_bad_hardware`, `versions_on_bad_hardware`, `kept_urls_under_fire`, `kept_numbers_under_fire`, `kept_graph_races`, `kept_graph_in_a_store`, `sundries_under_fire`, `new_jobs_under_fire`, `versions_under_fire`, `odd_graphs_on_three_workers`, `kill_in_each_phase`, `odd_graphs_on_one_worker`, `chains_on_disks`, `chains_with_a_store`, `chains_in_checkpoints`, `store_in_files` | Held |
| 25a9d41d | 64001 | `store_on_s3` | Not set up: the S3 server lacked a library |
| c0342996 | 64101 | `serving_from_a_store`, `store_on_hdfs`, `tables_in_a_store`, `pairs_of_voters`, `voters_gone_for_good`, `three_voters_forget`, `three_voters_stay_stopped`, `three_voters_that_are_up`, `growth_with_lost_stragglers`, `growth_with_lost_disks`, `growth_with_kills`, `upgrade_with_a_controller_down`, `upgrade_with_only_a_witness`, `copies_through_the_leader`, `copies_on_three_workers`, `copies_on_four_workers`, `copies_after_deaths_and_drains`, `copies_after_notice`, `nights_under_load`, `nights_of_urls` | Held |
| d0aca871 | 64201 | `down_and_up`, `stale_repeats`, `kept_graph_in_a_store`, `store_on_s3`, `flapping_workers`, `missing_mount`, `uneven_boot`, `job_needs_every_worker`, `two_disks_of_a_smaller_job`, `only_two_controller_disks`, `two_of_three_controller_disks`, `two_controller_disks`, `hung_disk_of_the_leader`, `full_disk_and_a_restart`, `two_hung_disks`, `two_hung_disks_in_a_load`, `hung_disk_in_a_load`, `two_full_disks_in_a_load`, `dead_disk`, `errors_in_commits`, `erased_controllers`, `old_controllers`, `store_down_for_minutes`, `interrupts_in_commits`, `two_lost_in_turn`, `three_of_five_lost`, `two_lost_together`, `restart_after_short_silence`, `no_good_copy`, `absent_holders`, `buggy_jobs`, `children_alone`, `commands`, `replication_port_taken`, `hostile_jobs`, `full_disks`, `slow_link`, `slow_from_the_start`, `slow_worker`, `racks`, `deaths_during_drains`, `drain`, `one_child_at_a_time`, `roles`, `revocation`, `renewal`, `rival_jobs`, `text_components_and_paths`, `loading_into_full_heaps`, `loading_in_passes`, `loading_numbers` | Held |
| d0aca871 | 64201 | `changed_input` | **Failed,** as it does on 356f5e24. The job ended with the right ranks of the original input, where the scenario demands a refusal. It restarted one worker, which need not have the changed file read again. It now restarts all, and holds |
| 2c86961f | | The 7 open cases, and the 102 fixed ones that CI then ran | As expected |
| d0aca871 | 64201 | `steadily_slow_worker` | **Failed:** the slow worker was never named. The load average was 84, but the cause is not known, and it was not run again |
| d0aca871 | | All other fixed cases | Most hold. Seven show bugs that were fixed later, and hold on 3c2b606e. Three need Slurm or a package of ab46c19e. `outage-before-a-brief-leader-is-not-lost` was undecided, and held in a second run on 3c2b606e |

**Not run:** the three main clusters with their 200 faults, and `many_workers`, `nights_of_numbers`, `damaged_graphs`, `damaged_input_files`, `full_disks_under_input`, `failing_executors`, `healthy_machines`, `restored_checkpoint_is_repaired`, `phases_on_files`, `phases_on_hdfs`, `phases_on_s3`, `dead_datanodes`, `output_loses_power`, `ranks_replaced_in_place`, `store_refuses`, `steered_frontier`, `submitted_and_cancelled`, `published_tables`, `backups`, `ordered_frontier`, `http_roles`, `large_answers`, `whole_model`, `restart_after_long_silence`, `large_checkpoint_files`, `large_checkpoint_files_on_racks`, `failed_job_loses_every_disk`, `one_full_disk`, `one_hung_disk`, `failed_jobs_keep_two_spares`, `spare_holders`, `full_and_hung_disks`, `drains_outlast_leaders`, `loading_text`, `steadily_slow_worker`.

## Changed tests

[One check](changed-tests-0.3.0.md) read the tests that had been weakened earlier, and the checks of fixes read those that the fixes changed. Those not named here were as strict, or stricter.

| Test | Verdict |
|---|---|
| `OverloadTest.jobThatKeepsLeavingOutWorkersBacksOff` | Its lower limit is stricter, since it times the decision. **Its upper limit is looser:** a move had 1 s, and now has 1 s for the decision and under 4 s more |
| `ensemble/soak` | Weaker at first, since a member had a minute to vote again. Now it has the 4 s between two faults. It has only been run with `REJOIN_SECONDS=60` |
| `failed-commit-on-s3-refuses-the-repeated-command` | Its store now refuses only writes, since a commit waits for a full outage. It still shows its bug on 356f5e24 |
| `changed_input` | The same claim, but it no longer has a partial reload. `RefusalsTest` covers that |
| `copy-for-trying-the-upgrade-destroys-the-original` | It had come to pass without its fix. It now shows its bug on 25a9d41d |
