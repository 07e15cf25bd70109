# The fault scenarios on ab0fbc26a, and on 5bbbc464b

**This is no whole check.** Of the 138 scenarios that ab0fbc26a has, 80 were run, and one main cluster. They showed no loss and no wrong answer.
Four failed: two no longer fitted the product, and two missed a limit of time, of which one leaves [a lead](../open-failures.md#other-leads).

The seed was 81001, and the earlier release 05501d78. Two to four parts at a time shared eight cores with builds, on a machine of 32 whose load average was 50 to 200.
A scenario keeps two to four cores busy, so the whole check needs about 20 core-hours. These are all the runs, until those of [a later record](abaa1f031-scenarios.md).

## Failures

| Part | Commit | What happened | Then |
|---|---|---|---|
| `store_in_files` | ab0fbc26a | The job with a tolerance converged after 34 rounds, before its last fault. Its answer was right | The scenario was changed, and held on 5bbbc464b |
| `odd_graphs_on_one_worker` | ab0fbc26a | Lines of three numbers were refused as having two readings, which is documented. The later differences followed from imports that had been refused | The scenario was changed. It was not run again, but its twin on three workers held |
| `hostile_jobs` | ab0fbc26a | Beside one of 25 jobs the frontier stalled for 1.34 s, where 1 s is allowed. The other stalls were 0.5 s at most | Not run again. The simulator shared its cores then, but that is not proved to be the cause |
| `ordered_frontier` | 5bbbc464b | A gateway that had just restarted reset a `GetURLs` call for one URL, which had not left within a second. The lease was for a day, so its queue gave nothing more | Not run again, and not fixed |
| The main cluster of seed 81001 | 5bbbc464b | **Void.** Before any fault, the check failed while it copied a paused worker's disk. The shell that had started it ended at that moment, which makes Linux wake stopped processes | Seed 81002 was run instead |

## Held

Seconds are in brackets.

- **On ab0fbc26a:** `chains_with_a_store` (155), `full_disks_under_input` (234), `loading_text` (155), `commands` (101), `loading_numbers` (236), `changed_input` (32), `loading_in_passes` (249), `loading_into_full_heaps` (286), `phases_on_files` (279), `serving_from_a_store` (243), `roles` (95), `steered_frontier` (268), `damaged_graphs` (74), `down_and_up` (33), `kept_graph_races` (194), `buggy_jobs` (75), `nights_of_urls` (197), `no_good_copy` (54), `errors_in_commits` (51), `text_components_and_paths` (95), `odd_graphs_on_three_workers` (195), `published_tables` (276), `drain` (222), `http_roles` (105), `one_full_disk` (194), `tables_in_a_store` (205), `whole_model` (119), `backups` (179), `large_answers` (177), `store_refuses` (96), `rival_jobs` (162), `output_loses_power` (155), `ranks_replaced_in_place` (119), `large_checkpoint_files` (186), `dead_datanodes` (269), `spare_holders` (270), `hung_disk_in_a_load` (14), `missing_mount` (45), `dead_disk` (112), `slow_worker` (79), `third_copy_in_a_store` (243), `copies_after_notice` (320), `failing_executors` (451).
- **On 5bbbc464b:** the main cluster of seed 81002, with 68 faults (1,113); `upgrade_with_only_a_witness` (70), `old_controllers` (59), `versions_under_fire` (121), `erased_controllers` (158), `three_voters_forget` (290), `store_on_s3` (445), `three_of_five_lost` (119), `two_lost_together` (84), `two_lost_in_turn` (70), `absent_holders` (66), `two_controller_disks` (48), `only_two_controller_disks` (36), `two_of_three_controller_disks` (60), `two_disks_of_a_smaller_job` (36), `two_full_disks_in_a_load` (22), `moves_of_ranks` (342), `sundries_under_fire` (296), `job_needs_every_worker` (77), `stale_repeats` (89), `full_disks` (57), `two_hung_disks_in_a_load` (27), `store_in_files` (482), `full_disk_and_a_restart` (42), `uneven_boot` (59), `two_hung_disks` (57), `hung_disk_of_the_leader` (51), `restart_after_short_silence` (74), `flapping_workers` (76), `damaged_input_files` (623), `kept_numbers_under_fire` (253), `slow_link` (108), `interrupts_in_commits` (222), `submitted_and_cancelled` (161), `failed_job_loses_every_disk` (182).

## Not run

`many_workers`, `five_controllers`, `three_controllers`, `outside_record_and_checkpoints`, `notice_under_load`, `moves_of_the_ledger`, `moves_of_changes_and_centroids`, `moves_of_cleaned_links`, `kept_urls_on_bad_hardware`, `kept_numbers_with_a_slow_store`, `own_jobs_on_bad_hardware`, `new_jobs_on_bad_hardware`, `versions_on_bad_hardware`, `kept_urls_under_fire`, `kept_graph_in_a_store`, `new_jobs_under_fire`, `kill_in_each_phase`, `chains_on_disks`, `chains_in_checkpoints`, `store_on_hdfs`, `pairs_of_voters`, `voters_gone_for_good`, `three_voters_stay_stopped`, `three_voters_that_are_up`, `growth_with_lost_stragglers`, `growth_with_kills`, `growth_with_lost_disks`, `upgrade_with_a_controller_down`, `copies_on_three_workers`, `copies_on_four_workers`, `copies_through_the_leader`, `copies_after_deaths_and_drains`, `third_copy_on_a_controller`, `fourth_copy`, `reads_beside_a_bad_disk`, `three_shared_machines`, `nights_under_load`, `nights_of_numbers`, `healthy_machines`, `restored_checkpoint_is_repaired`, `phases_on_hdfs`, `phases_on_s3`, `restart_after_long_silence`, `large_checkpoint_files_on_racks`, `one_hung_disk`, `failed_jobs_keep_two_spares`, `full_and_hung_disks`, `drains_outlast_leaders`, `renewal`, `revocation`, `one_child_at_a_time`, `deaths_during_drains`, `racks`, `steadily_slow_worker`, `slow_from_the_start`, `replication_port_taken`, `children_alone`, `store_down_for_minutes`.

## The three that failed [last time](d27a8df6.md#runs)

| Scenario | Cause |
|---|---|
| `full_disks_under_input` | [A job went round the full disks again after its time was up](../bugs/job-fate/chance-prolongs-the-wait-for-full-disks.md). Fixed. The scenario held here even before the fix, and was not run after it |
| `store_in_files` | [A job waited only 12 s for its store](../bugs/stores/flapping-store-costs-a-batch-checkpoint.md). Fixed |
| `chains_with_a_store` | The scenario asked for more than is promised: a batch job's checkpoints do not wait for the store. It held here before it was changed, and was not run after that |

## Changed tests

Each was read by someone who had not changed it, and accepted as equally strict.

| Test | Change |
|---|---|
| `store_in_files` | The tolerance is 1e-11 in place of 1e-5, so that the job lasts through its faults. Other scenarios keep 1e-5 |
| `chains_with_a_store` | Before it erases every worker, it demands that `status` shows a first copy in the store within 60 s |
| `odd_graphs_*`, `kept_*`, `versions_*` | They give `--columns 0,1,2` where lines of three numbers are now refused |
| Isolated machines | Their disks have 1 GiB in place of 512 MiB, on which a frontier now counts as full |

The case `default-store-with-a-final-slash-is-never-made-again` could no longer be set up, since new controllers wait for `records` in their store. It now makes that directory, and holds. Nobody else has read that change.
