# Fault scenarios on abaa1f031

**This is no whole check.** 22 scenarios ran on this commit, and no main cluster. They showed no loss and no wrong answer. Two failed, and neither is fixed.

The seed was 81001, and the earlier release 05501d78. Two to four scenarios at a time ran on 8 to 16 cores. Most shared those with the whole test suite, at load averages of 130 to 290. These are all the runs.

## Failures

| Scenario | What happened |
|---|---|
| `steadily_slow_worker` | A worker that ran a seventh of the time was never named. It failed at a load average of 290, and again in one run on quiet cores that was made to find the cause. There the job moved partitions within about two seconds, and took 13.5 s against 13.7 s without the fault. So it probably never waits for that worker long enough to name it. Whether ab0fbc26a does the same was not tried |
| `notice_under_load` | Once, `kmeans` did not move within 60 s. Its recovery took 52 s, with steps that do no work taking up to 7 s, at a load average of about 240. It ended rightly. Not run again |

## Held

Seconds are in brackets.

- **On abaa1f031:** `slow_worker` (58), `slow_from_the_start` (58), `slow_link` (68), `drain` (125), `moves_of_changes_and_centroids` (316), `deaths_during_drains` (155), `reserves_with_a_store` (176), `large_answers` (151), `spilled_frontier` (318), `steered_frontier` (271), `ordered_frontier` (94), `moves_of_cleaned_links` (464), `upgrade_with_a_controller_down` (35), `odd_graphs_on_one_worker` (55), `three_voters_stay_stopped` (125), `three_voters_that_are_up` (118), `replication_port_taken` (50), `restart_after_long_silence` (89), `revocation` (82), `renewal` (130).
- **On 896e0f425,** shortly before: `chains_with_a_store` (137), `full_disks_under_input` (252), `moves_of_the_ledger` (326), `growth_with_kills` (117), `third_copy_on_a_controller` (464), `copies_on_three_workers` (413).
- **On 5bbbc464b,** after [the earlier record](ab0fbc26a.md) was written: `failed_job_loses_every_disk` (182).

`ordered_frontier` had [failed on 5bbbc464b](ab0fbc26a.md#failures). No fix was made for that, so the lead stands.

## Not run

With the earlier record, 97 of the 138 older scenarios have run on some build since ab0fbc26a. These have not:

`many_workers`, `five_controllers`, `three_controllers`, `outside_record_and_checkpoints`, `kept_urls_on_bad_hardware`, `kept_numbers_with_a_slow_store`, `own_jobs_on_bad_hardware`, `new_jobs_on_bad_hardware`, `versions_on_bad_hardware`, `kept_urls_under_fire`, `kept_graph_in_a_store`, `new_jobs_under_fire`, `kill_in_each_phase`, `chains_on_disks`, `chains_in_checkpoints`, `store_on_hdfs`, `pairs_of_voters`, `voters_gone_for_good`, `growth_with_lost_stragglers`, `growth_with_lost_disks`, `copies_on_four_workers`, `copies_through_the_leader`, `copies_after_deaths_and_drains`, `fourth_copy`, `reads_beside_a_bad_disk`, `three_shared_machines`, `nights_under_load`, `nights_of_numbers`, `healthy_machines`, `restored_checkpoint_is_repaired`, `phases_on_hdfs`, `phases_on_s3`, `large_checkpoint_files_on_racks`, `one_hung_disk`, `failed_jobs_keep_two_spares`, `full_and_hung_disks`, `drains_outlast_leaders`, `one_child_at_a_time`, `racks`, `children_alone`, `store_down_for_minutes`.

Of the scenarios that are new since ab0fbc26a, this record has only those named above.
