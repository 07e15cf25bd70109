# The faults that the check had lacked

Thousands of random faults passed on 13fc7636, while a review found over 130 bugs in it. These 17 scenarios have the faults behind those bugs. **Each fails on that commit, and holds on 0759191c.**
They ran once on each, with seeds 1 and 2, three or four at a time on busy cores. With seed 1 they also held on 33b22c0c, but the two that were corrected were not run there again.

| Scenario | On 13fc7636 |
|---|---|
| `dead_disk` | The published table and the counters were lost |
| `two_controller_disks` | An acknowledged update was rolled back, and the read succeeded |
| `two_disks_of_a_smaller_job` | The counters were lost |
| `errors_in_commits`, `interrupts_in_commits` | Neither output was left whole, at six and at seven steps |
| `stale_repeats` | A repeated completion undid a later one. Repeated updates counted once |
| `two_full_disks_in_a_load`, `job_needs_every_worker`, `uneven_boot`, `missing_mount`, `store_down_for_minutes` | The job failed |
| `hung_disk_in_a_load`, `two_hung_disks_in_a_load`, `flapping_workers` | The job did not end |
| `two_hung_disks`, `full_disk_and_a_restart`, `hung_disk_of_the_leader` | The counters stopped answering |

Two were corrected after a first run. `two_hung_disks` had chosen disks that shared no file, and held on 13fc7636. `two_controller_disks` crashed in its own code.
