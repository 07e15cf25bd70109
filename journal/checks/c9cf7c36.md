# Part of the check, on c9cf7c36

That is the last commit to change the system. **The check was not completed on it, and three of the 45 parts that ran failed, all on time limits.**
No update was lost or doubled, no read was stale or mixed versions, no backup was inconsistent, and no output was wrong.
[The last whole check](e0dbc5b0.md) ran on e0dbc5b0, before two small fixes and two renames. It failed too, and nothing has been changed for those failures.

`faults/check` ran once, with the same seeds and limits, on seven new 8-core VMs, and was stopped after 15 minutes. The placement was the same, except that six short scenarios were moved
to another VM so that more would finish. The parts that finished include all three main clusters. They had 683 faults, 46,057 saved updates, 42,122 reads, 173,000 leases and 475 batch jobs.

## What failed

None of these is fixed, and none was run again. Whether the new VMs or the new commits caused the second and third was not shown.

1. **`nights_under_load` broke `progress` with seed 73019**, as in every run with that seed. A job ran no round in 153 s without faults, summed over the gaps between 22 faults; the longest gap was 60 s.
2. **`five_controllers` broke `progress` with seed 73019.** The frontier leased nothing for 63 s after an episode; the limit is 60 s. It shared its VM with the first, at a load average of about 150. It held on a6a222aa and e0dbc5b0.
3. **`hostile_jobs` broke `isolation`.** Beside a job whose kernel halts, the frontier stalled for 1.10 s; the limit is 1 s. It held on a6a222aa and e0dbc5b0, where it took about half as long to run.

## Tried by hand

Twenty more random graphs were loaded under faults on small heaps. Nineteen gave right answers. One, with a million hashed ids in a single partition on a heap of 96 MiB, ran out of heap while loading,
at the same place as the unfixed case on e0dbc5b0. Without faults it succeeded, twice on each commit.

## Not run

- **`faults/machines`**, for lack of time.
- 28 scenarios that had not finished: `absent_holders`, `buggy_jobs`, `commands`, `dead_datanodes`, `deaths_during_drains`, `down_and_up`, `erased_controllers`, `failed_job_loses_every_disk`,
  `full_disks_under_input`, `large_checkpoint_files_on_racks`, `loading_into_full_heaps`, `no_good_copy`, `old_controllers`, `one_child_at_a_time`, `ordered_frontier`, `published_tables`, `renewal`,
  `replication_port_taken`, `restart_after_long_silence`, `restart_after_short_silence`, `rival_jobs`, `slow_from_the_start`, `slow_link`, `slow_worker`, `steadily_slow_worker`, `store_refuses`,
  `two_lost_in_turn` and `two_lost_together`. All held on e0dbc5b0.
- `many_workers`, and all that [promises.md](how-promises-were-checked.md#not-checked-here) lists as not checked.
