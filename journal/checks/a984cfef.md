# The independent check of a984cfef

**The check failed.** Of the 87 promises, 17 were broken and 70 held. Each had some check, but several only a narrow one, as their rows say.

Every node was its own process, on eight cores of one machine, for 55 minutes. Under random faults and load, no update was lost or doubled, no read was stale, and no output was wrong.
The promises were broken by the five known issues that have cases, by one new bug from this check, and by eight new bugs that other testers found.
"Held" means only that these runs did not break it. **The known issues that have only a JUnit test were not tried, and they break further promises.**

## The new bug

`loaded-event-counts-no-bad-records` breaks promise 50, with no fault. If ids are numbers, the event `loaded` says `"bad_records":0` however many were skipped. The printed note, the limit and the ranks are right.
It came with fc4e7956. The case showed it in 2 of 2 runs, and passed with text ids and on 33b22c0c.

## The runs

`check` is `verification/faults/check`, unchanged. The other scripts are in [`client-checks`](../../verification/faults/client-checks/README.md), where `options-upgrades-and-floods` is new. These are all the runs, apart from two commands by hand for the new bug.
A had five cores to itself. After it, two runs at a time shared those, and one or two cases the other three. **The cores were mostly 80 to 100% busy.** L had all eight.

| Run | Command | Outcome |
|---|---|---|
| A | `check PACKAGE DIR --faults 45 --clusters 1 --seed 10601 --only 10601` | Held. 45 faults of 21 kinds, 3,989 saved updates, 3,718 reads, 14,656 leases, 19 batch jobs, 35 versions, 11 restored backups |
| B | `check PACKAGE DIR --seed 10602 --hdfs JARS --s3 JARS --only NAME`, once for each name | Held: `no_good_copy`, `absent_holders`, `two_lost_together`, `old_controllers`, `nights_of_numbers`, `revocation`, `damaged_graphs`, `backups`, `two_controller_disks`, `dead_disk`, `stale_repeats`, `missing_mount`, `roles`, `buggy_jobs`, `rival_jobs`, `changed_input`, `phases_on_s3`, `failing_executors`, `whole_model`, `one_full_disk`, `published_tables`, `errors_in_commits`, `two_hung_disks`, `flapping_workers`, `damaged_input_files`, `uneven_boot`, `down_and_up`, `ordered_frontier`, `dead_datanodes`, `drain`, `slow_worker` |
| C | The same with `loading_text` and `loading_numbers` | **Both failed** `bad-records`, once and 18 times, which is the new bug. All else in them held |
| D | `BULK=1 CLOCKS=1 clients-under-faults PACKAGE integrations/python DIR 10603 150` | Held. 9 faults, and 15 steps of every clock |
| E | `versions-and-frontier PACKAGE integrations/python DIR`, with `10604 frontier` and `10608 versions` | Both held. 7 and 8 faults |
| F | `timers-and-other-jobs PACKAGE DIR 10606 timers` | Held |
| G | The same with `10607 disks` | Held. It had failed on 33b22c0c |
| H | The same with `10605 other-jobs` | Held. Ten jobs, each with a fault |
| I | `options-upgrades-and-floods PACKAGE DIR 10609 options` | Held. Ten PageRanks against a reference with 120 bits, five of them with a fault |
| J | The same with `10610 upgrade`, from 13fc7636 through 33b22c0c | Held. Clients updated throughout. Each upgrade was a power loss, and the last also erased two disks |
| K | The same with `10611 limits` | Held |
| L | `sums-and-checkpoints PACKAGE DIR` | **Failed** on 13. 6 held |
| M | The 58 cases of the independent review's groups `faults` and `limits`, one at a time on three cores | 57 held, and **one showed**; see below. `going-back-a-release-fails-jar-jobs` holds only because the stored formats differ |
| N | Four of the five cases in `verification/cases/open` | **All showed.** L stands for the fifth |
| O | 13 more cases of fixed bugs, each named in the table below | All held |
| P | Eleven new cases by other testers | **Eight showed**, and are marked * below. One of them first exited with 2, for a missing setting. Two are about later commits, and held. `leader-makes-checkpoint-directory-under-missing-mount` passed twice; see below |
| Q | `on-yarn PACKAGE JARS DIR` | Held |

Not run: the other scenarios, among them `five_controllers`, `outside_record_and_checkpoints`, `nights_under_load`, `steadily_slow_worker`, `hostile_jobs` and `phases_on_hdfs`; and most cases of the groups `lost`, `wrong` and `security`, and of `verification/cases/fixed`.

## Two cases that are not counted as broken

**`serving-job-starves-while-two-workers-restart`** saved nothing for 43 s in M, where its limit is 30 s. On three cores it puts a controller, three workers and eight jobs on one, and other cases were running on the same three.
Alone it held twice: the longest gap was 7 s on five cores, and 25 s on three. So it is put down to overload, but on three cores the margin is small.

**`leader-makes-checkpoint-directory-under-missing-mount`** lost an update on this commit for its author. Here the leader did make the directory under the mount point both times, but no update was acknowledged afterwards, so none was lost. Why was not looked into, and 34 may well be broken.

## The promises

A name with underscores is a scenario of B or C. One with dashes is a case of M to P.

| Promise | Outcome | By what |
|---|---|---|
| 1. Updates merge once | held | A, `whole_model` |
| 2. Whole rounds | held | A, `whole_model` |
| 3. Saved means saved | held | A; `update-on-top-of-just-deleted-file-is-lost`, `emptied-s3-prefix-passes-for-missing-mount` |
| 4. Recovery from the last checkpoint | **broken** | `reused-address-stands-in-for-witness`*: the job goes on from older state. Held in A and `two_controller_disks` |
| 5. Identical results | held | A, `whole_model`, `loading_text`; I, on 3 and 8 partitions |
| 6. Error of a plain sum | held | L: 1.1e-5 of the bound, through a recovery |
| 7. Never stale | held | A, D |
| 8. A fault costs only time | held | A, D, G, `uneven_boot`, `missing_mount`, and M. See also 17 and 24 |
| 9. Old disks catch up | held | A: old, empty and corrupt disks; `backup-copied-over-controllers-undoes-update` |
| 10. Saved data is never lost | **broken** | `reused-address-stands-in-for-witness`*. Held in A, D and `dead_disk` |
| 11. Recompute rather than wait | held | `no_good_copy`; K, where the job started again after 2.8 s. It did not wait for the absent worker, so the 12 s and 33 s were not timed |
| 12. Stragglers | held | Only `slow_worker` and `repeatedly-paused-worker-is-kept`. The known issue of a worker just under the margin was not tried, and combining was not measured |
| 13. Quick checkpoints | **broken** | L: 0.22 s, against a round of 0.17 s |
| 14. Workers may fail | held | A; F: a kill was noticed in 1.5 s, which is the script's limit, and silence in 3.3 s |
| 15. A worker is taken in again | held | F: three times, after 6, 16 and 31 s; `worker-without-mount-fails-job-on-saved-graph` |
| 16. Broken paths | held | A: broken and one-way paths; `short-network-outage-suspends-most-workers` |
| 17. A standby takes over | **broken** | `kubernetes-budget-evicts-second-controller`*, where the manifest lets a second controller go. With only one lost, it held in A, D and F |
| 18. A paused leader evicts nobody | held | F: seven pauses of 2 to 15 s |
| 19. Power loss | held | A, G, `down_and_up`, `uneven_boot`; `late-hdfs-after-power-loss-fails-job` |
| 20. Any two disks | **broken** | `reused-address-stands-in-for-witness`*. Held in A, G, `two_controller_disks` and `dead_disk` |
| 21. A controller's full disk | held | `one_full_disk`; `full-controller-leads-on-outside-zookeeper`, `refused-jar-fills-controllers-disks`. Not tried without a majority |
| 22. A worker's bad disk | held | A, G, `one_full_disk`, `two_hung_disks` |
| 23. Too few writable disks | held | G, for full and for hung disks |
| 24. Faulty machines | **broken** | `publishing-waits-for-a-left-out-full-disk`. Held in `failing_executors` and `two-full-disks-fail-job` |
| 25. Clocks | held | D: 15 steps of every clock |
| 26. No majority; old controllers | held | `two_lost_together`, `old_controllers` |
| 27. Never on one disk | held | `absent_holders`; `one-copy-on-four-workers` |
| 28. Three lost disks | held | `no_good_copy`, `absent_holders` |
| 29. Repair | held | G: deleted files were back within 4.6 s. `dead_disk`, `published_tables` |
| 30. `drain` | held | `drain`, `one_full_disk` |
| 31. Killed drivers and executors | held | A; F: eight kills each of driver and executors. A batch job's sixth time was not tried |
| 32. Children end with their node | held | F: paused children, with SIGKILL and SIGTERM |
| 33. A bug fails one job; `resume` | held | `buggy_jobs`, D, E; `reused-executor-keeps-last-jobs-memory`. `hostile_jobs` was not run |
| 34. `--checkpoints` | held | Only `failed-job-cannot-be-backed-up-after-disk-loss` and `emptied-s3-prefix-passes-for-missing-mount`. Not tried under load; see also P |
| 35. Progress under constant faults | held | A: all moved again within 35 s. `flapping_workers`. One case failed on overloaded cores; see above |
| 36. Acknowledged updates survive | **broken** | `reused-address-stands-in-for-witness`*. Held in A, D, F, G and J |
| 37. An id counts once | held | A, D, J, `stale_repeats`; K, after 1,480,000 later updates of the partition |
| 38. Reads are never undone | **broken** | `reused-address-stands-in-for-witness`*: a read lacks an acknowledged update, with exit 0. Held in A and D |
| 39. Refused means unchanged | held | A, D, K |
| 40. HTTP and Python calls | held | D: 1,016 checks |
| 41. A failed job keeps name and data | held | D |
| 42. Exit status | **broken** | `s3-stray-404-drops-input`*, `file-named-like-the-glob-hides-matches`*, `parquet-lz4-large-page-is-called-damaged`* |
| 43. `_SUCCESS` | held | A, `phases_on_s3`, `errors_in_commits` |
| 44. `--overwrite` keeps the old output | **broken** | `s3-stray-404-drops-input`*: an old part stays in the new output. Held in A, `phases_on_s3` and `errors_in_commits` |
| 45. `--overwrite` spares other files | held | H, for a user's file in the directory |
| 46. Two jobs never mix | held | `rival_jobs`, `phases_on_s3`. But see 44 |
| 47. `--attach` | held | D, H |
| 48. `cancel` | held | A, D; `cancel-hangs-on-hung-output-store` |
| 49. Changed or damaged input | **broken** | `damaged-bit-without-checksum-goes-unnoticed`, `crc-file-is-ignored-for-zstd`*. Held in `changed_input` |
| 50. Bad records | **broken** | **New:** `loaded-event-counts-no-bad-records`, `loading_text`, `loading_numbers`. The limit held in H |
| 51. PageRank | held | A; I: each of the four options, and all together, within 3% of the bound |
| 52. The other jobs | held | H: bfs, cdlp, lcc and wordcount against references, and harmonic against a calm run. Components, paths and k-means were not compared |
| 53. Text ids | held | A, `loading_text`, I |
| 54. Saved graphs | held | `nights_of_numbers`. Not with text ids |
| 55. `import` | held | `damaged_graphs` |
| 56. Only tables must fit | held | `damaged_input_files`, and the cases of `limits` in M |
| 57. Tables that cannot fit | **broken** | `many-seeds-fill-heap` |
| 58. Interrupted loads | held | `loading_text` and `loading_numbers`, whose outputs were right; `damaged_input_files` |
| 59. A version is whole | held | A, `published_tables` |
| 60. No wrong row | held | A, D, `published_tables` |
| 61. Reads see the latest version | held | A, D, `published_tables` |
| 62. Tables survive | held | `published_tables`, `dead_disk`, J |
| 63. `REQUIRED` and `LATEST` | held | E; `required-version-changes-during-first-load` |
| 64. How long old versions stay | held | E. The hour was not tried |
| 65. A job's backup | held | A, `backups` |
| 66. A table's backup | held | A, `backups` |
| 67. Faults during a backup | held | A, for faults of nodes |
| 68. Damaged backups | held | `backups`, for `restore` |
| 69. `restore` | held | A, `backups`, J |
| 70. Ids after a restore | held | `backups`, J |
| 71. Upgrades | **broken** | `going-back-strands-serving-job-on-touched-input`*, on going back to 33b22c0c. Upgrades held in J and `upgrade-strands-serving-job` |
| 72. No URL is lost | held | A, E |
| 73. No URL comes back early | held | A, `stale_repeats` |
| 74. One lease | held | A; `frontier-lease-ends-while-extension-waits`, `slow-disk-cancels-slow-crawlers-call` |
| 75. Politeness | held | A |
| 76. A bad URL fails alone | **broken** | `frontier-bad-url-ends-the-stream`. Held in A |
| 77. Frontier calls in a recovery | held | E: one stream lasted through every fault. With no worker, calls failed after 60.0 s |
| 78. `ListURLs` | held | E: three listings, with six faults during them |
| 79. Gateways | held | E: 156 extreme requests and 2,400 unread calls ended no process. But see 84 |
| 80. `--order-by` | held | `ordered_frontier` |
| 81. Mutual TLS and roles | held | A: 52 ports and 95 forbidden requests. `roles`; `read-role-fails-serving-job-with-long-service-names` |
| 82. Revocation | held | `revocation` |
| 83. File modes | held | D, `down_and_up` |
| 84. Floods | **broken** | `frontier-filter-stalls-all-crawlers`*. Held over HTTP in K: beside 64 flooding connections an update took at most 3.8 s, and no fault was reported |
| 85. Loopback only | held | D, `down_and_up` |
| 86. HDFS and S3 | **broken** | `s3-stray-404-drops-input`*. Held in `phases_on_s3`, `dead_datanodes` and the HDFS cases of M. No NameNode failed over |
| 87. YARN | held | Q: a worker's, a controller's and all six containers were replaced, and `down` refused twice |
