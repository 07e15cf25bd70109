# The independent check of 39fadd69

**The check failed.** Of the 87 promises, 25 were broken and 62 held. Each had some check, but several only a narrow one, as their rows say.

Every node was its own process, on eight cores of one machine, for 56 minutes. Under random faults and load, no update was lost or doubled, no read was stale, and no output was wrong.
The promises were broken by known issues, by one new bug from this check, and by new bugs that other testers found. Two known issues that had only a JUnit test now give a wrong read on real processes.
"Held" means only that these runs did not break it. Later commits were not tested.

## The new bug

`drained-worker-is-awaited-after-two-lost-disks` breaks promise 20. While a controller is down, a worker is added, drained and stopped. If the other two controllers lose their disks within about 10 s, the leader waits for that worker until an operator acts. No read was wrong.
It showed in a random run, and in 2 of 2 runs of the case. It held without the drain, and with 20 s between the drain and the loss.

## The runs

These are all 135 runs. Two to eight ran at a time, each in namespaces of its own, and **the cores were mostly 80 to 100% busy.** For the first half hour other work shared them.
`check` is `verification/faults/check`, unchanged. Names with underscores are its scenarios. `clients`, `versions`, `frontier`, `timers`, `disks`, `other-jobs`, `options`, `upgrade`, `limits`, `yarn` and `sums` are the [`client-checks`](../../verification/faults/client-checks/README.md). Rows G to I are new scripts.

| Run | What | Outcome |
|---|---|---|
| A | `check PACKAGE DIR --faults 45 --clusters 1 --seed 39001 --only 39001` | **Failed** one limit on progress; see below. All else held: 45 faults of 21 kinds, 3,243 saved updates, 3,002 reads, 16,250 leases, 21 batch jobs, 29 versions, 11 restored backups |
| B | The same with seed 39328 | Held. 47 faults of 22 kinds, 4,336 saved updates, 3,992 reads, 15,436 leases, 18 batch jobs, 32 versions, 11 restored backups |
| C | Scenarios and client checks, with their seeds | Held: `two_controller_disks` 39586, `no_good_copy` 39792, `clients` 39192, `absent_holders` 39195, `old_controllers` 40039, `two_lost_together` 39655, `damaged_graphs` 39411, `revocation` 39325, `backups` 39125, `versions` 40014, `options` 39571, `dead_disk` 39956, `stale_repeats` 39534, `upgrade` 40022, `other-jobs` 39948, `missing_mount` 39319, `changed_input` 39703, `buggy_jobs` 39558, `roles` 39619, `whole_model` 39625, `rival_jobs` 39340, `errors_in_commits` 39258, `one_full_disk` 39434, `down_and_up` 39793, `failing_executors` 39580, `ordered_frontier` 39553, `published_tables` 39303, `drain` 39357, `text_components_and_paths` 39790, `damaged_input_files` 39279, `loading_numbers` 39473, `nights_of_numbers` 39244, `yarn` 39394, `phases_on_s3` 39661, `dead_datanodes` 39807, `frontier` 39264, `disks` 39510, `slow_worker` 39151, `timers` 40051, `limits` 39352, `flapping_workers` 39229 |
| D | `frontier` 39190 and `limits` 39719 | **Failed** through faults of the check, and held when repeated in C. See below for the first; the second could not make its directory |
| E | `sums`, alone | **Failed** on 13. 6 held |
| F | The other two cases in `verification/cases/open` | **Both showed:** `damaged-bit-without-checksum-goes-unnoticed`, `publishing-waits-for-a-left-out-full-disk` |
| G | New cases for known bugs that had none | **All showed:** `deleted-checkpoint-directory-stops-checkpoints-and-drain`, `copied-csv-with-timestamps-stops-upgraded-job`, `final-slash-after-glob-reads-files`, `link-into-missing-mount-is-left-out`, `marker-hides-missing-mount-within-input`, `old-jar-that-exits-late-lets-tables-swap`, `rename-changes-what-a-parser-reads-from-the-name`, `replaced-worker-answers-for-its-namesake`, `restore-waits-for-mistyped-checkpoints-bucket`, `unnamed-witness-waits-for-an-operator`, `rolled-back-controllers-pass-for-a-restart`, `mistyped-glob-over-empty-directories-times-out`. All but the last were also run without their trigger, and held. The case of the CSV was not set up at its first try. See below for the last two |
| H | New cases for limits that earlier checks left out | Held: `full-controllers-without-majority`, `hot-keys-and-verify`, `lost-checkpoint-is-not-waited-for`, `namenode-fails-over`, `sixth-kill-fails-a-batch-job`, `http-beside-a-mute-leader` |
| I | `churn`: under load, workers are added, drained and killed while a controller is down. Then the power and the other two controllers' disks are lost, and workers return late | No read was wrong. Seed 391 held. With workers on the controllers' machines, 393 **failed**, which is the new bug, and 392 **failed**; see below |
| J | The new bug's case, four times | As above |
| K | Other testers' new cases | **Showed:** `revoke-misses-credentials-replaced-by-copy`, `restore-jar-with-other-partitioner-hides-keys`, `csv-options-skip-removed-and-seeds`, `restored-job-fails-for-new-table-version`, `hidden-file-spoils-common-crawl-layout`, `parquet-cut-to-its-magic-is-read-as-text`, `utf16-beyond-latin1-is-read-as-garbage`, `paused-workers-let-restore-pass-under-mount-point`, `returning-worker-stops-saving`, `healed-cut-leaves-one-copy`, `stalled-restore-publishes-again-over-later-table`, `brief-loss-of-mount-fails-restore`, `leak-in-lender-fails-steady-borrower`, `one-missing-locale-makes-names-ascii`, `java-file-uri-skips-mount-checks`, `outage-of-input-store-fails-restore`, `slow-link-leaves-one-copy`, `webhdfs-unclosed-file-is-read-in-part`. Held: `backup-of-cancelled-job-waits-for-a-mount`, `lost-and-found-hides-missing-mount` |
| L | Cases of fixed bugs | Held: `many-seeds-fill-heap`, `own-memory-bug-waits-after-a-drain`, `frontier-bad-url-ends-the-stream`, `frontier-filter-stalls-all-crawlers`, `one-copy-on-four-workers`, `two-lost-machines-wait-for-old-names`, `overwrite-replaces-input-through-bind-mount`, `reused-address-stands-in-for-witness`, `s3-denied-head-leaves-old-parts`, `frontier-lease-ends-while-extension-waits`, `s3-stray-404-drops-input`, `cut-off-gateway-deletes-later-urls`, `frontier-delay-broken-by-late-checkpoint`, `leader-makes-checkpoint-directory-under-missing-mount`, `update-on-top-of-just-deleted-file-is-lost`, `woken-standby-repeats-update-in-later-job`, `delayed-update-counts-in-later-job`, `stranger-blocks-election-port`, `kmeans-misses-file-added-before-recovery`, `kmeans-fails-on-widely-spread-values`, `drain-takes-table-down-to-one-copy`, `failed-commit-destroys-old-output`, `backup-copied-over-controllers-undoes-update`, `string-codec-merges-different-keys`, `loop-state-differs-after-recovery`, `repeatedly-paused-worker-is-kept`. **No verdict** for `small-blocks-are-read-with-zeroed-words`, which was stopped after 215 s |

Not run: the other scenarios, among them `five_controllers`, `outside_record_and_checkpoints`, `nights_under_load`, `steadily_slow_worker`, `hostile_jobs` and `phases_on_hdfs`; most cases of fixed bugs; and eight known issues that have only a JUnit test, which break further promises.

## Runs that need a word

- **A** saw no lookup over HTTP within 45 s while the leader was mute. Four calls to random controllers timed out, and the checker's one thread for them then spent 23 s in `table export`. Java's lookups and HTTP's updates went on, and the machine's load average was over 100.
  `http-beside-a-mute-leader` then got 40 answers of 40 from the other two controllers, and B held. So it is put down to the checker and to overload.
- **`frontier` 39190** called 127.0.0.1 to reach the gateway that its faults spare. Any controller's gateway may hold that address, and the one that did was killed. The repeat never chose that address.
- **`churn` 392** had left only one known worker, on a live controller's machine, and then erased both live machines. The leader stopped and said why. That is beyond promise 20, so the script now keeps a worker elsewhere.
- **`rolled-back-controllers-pass-for-a-restart`** ran three times. One read gave 1 for 11. In the other two no read was answered, which the script then took for a pass; `status` was asked in one, and the job had failed on an older checkpoint.
- **`mistyped-glob-over-empty-directories-times-out`** was refused after 82 s with 20,000 directories, and had no answer within the case's 60 s with 60,000.

## The promises

| Promise | Outcome | By what |
|---|---|---|
| 1. Updates merge once | held | `whole_model`, B, `string-codec-merges-different-keys` |
| 2. Whole rounds | held | `whole_model`, B |
| 3. Saved means saved | held | B, `update-on-top-of-just-deleted-file-is-lost` |
| 4. Recovery from the last checkpoint | **broken** | `replaced-worker-answers-for-its-namesake`, `rolled-back-controllers-pass-for-a-restart`. Held in `two_controller_disks`, `churn`, B |
| 5. Identical results | held | `sixth-kill-fails-a-batch-job`, `options`, `whole_model`, B, `loop-state-differs-after-recovery` |
| 6. Error of a plain sum | held | `sums`. 8.4e-6 of the bound, through a recovery |
| 7. Never stale | held | `clients`, `churn`, B |
| 8. A fault costs only time | **broken** | `publishing-waits-for-a-left-out-full-disk`, `link-into-missing-mount-is-left-out`, `marker-hides-missing-mount-within-input`, `java-file-uri-skips-mount-checks`. Held in `clients`, `churn`, `lost-checkpoint-is-not-waited-for`, `missing_mount`, B |
| 9. Old disks catch up | **broken** | `rolled-back-controllers-pass-for-a-restart`. Held in B, `backup-copied-over-controllers-undoes-update` |
| 10. Saved data is never lost | **broken** | `replaced-worker-answers-for-its-namesake`, `restored-job-fails-for-new-table-version`, `healed-cut-leaves-one-copy`, `rolled-back-controllers-pass-for-a-restart`, `slow-link-leaves-one-copy`. Held in `churn`, `dead_disk`, B, `leader-makes-checkpoint-directory-under-missing-mount` |
| 11. Recompute rather than wait | held | `no_good_copy`, `lost-checkpoint-is-not-waited-for`, `limits`. It started again 13 s after the kill, and 36 s after one that included the controllers |
| 12. Stragglers | held | `hot-keys-and-verify`, `slow_worker`, `repeatedly-paused-worker-is-kept`. 6,000,000 updates of 100 keys sent 10 kB. The known issue of a worker just under the margin was not tried |
| 13. Quick checkpoints | **broken** | `sums`. 0.19 s, against a round of 0.12 s |
| 14. Workers may fail | held | `timers`, B. A kill was noticed in 1.1 s, and silence in 3.4 s |
| 15. A worker is taken in again | **broken** | `returning-worker-stops-saving`. Held in `missing_mount`, `timers` |
| 16. Broken paths | held | B |
| 17. A standby takes over | **broken** | `returning-worker-stops-saving`. Held in `http-beside-a-mute-leader`, `timers`, B. No standby failed to take over; saving stops later |
| 18. A paused leader evicts nobody | held | `timers` |
| 19. Power loss | held | `down_and_up`, B |
| 20. Any two disks | **broken** | `replaced-worker-answers-for-its-namesake`, `unnamed-witness-waits-for-an-operator`, `healed-cut-leaves-one-copy`, `rolled-back-controllers-pass-for-a-restart`, `drained-worker-is-awaited-after-two-lost-disks`, `slow-link-leaves-one-copy`. Held in `two_controller_disks`, `churn`, `dead_disk`, `disks`, B, `two-lost-machines-wait-for-old-names`, `reused-address-stands-in-for-witness`, `backup-copied-over-controllers-undoes-update` |
| 21. A controller's full disk | held | `full-controllers-without-majority`, `one_full_disk`. `status` named both full disks without a majority |
| 22. A worker's bad disk | held | `one_full_disk`, `disks`, B |
| 23. Too few writable disks | held | `disks`. The known issue of a job whose own workers are all full was not tried |
| 24. Faulty machines | **broken** | `publishing-waits-for-a-left-out-full-disk`. Held in `failing_executors` |
| 25. Clocks | held | `clients` |
| 26. No majority; old controllers | held | `full-controllers-without-majority`, `old_controllers`, `two_lost_together` |
| 27. Never on one disk | held | `absent_holders`, `one-copy-on-four-workers` |
| 28. Three lost disks | held | `no_good_copy`, `absent_holders` |
| 29. Repair | held | `dead_disk`, `published_tables`, `disks` |
| 30. `drain` | **broken** | `deleted-checkpoint-directory-stops-checkpoints-and-drain`. Held in `one_full_disk`, `drain`, `drain-takes-table-down-to-one-copy` |
| 31. Killed drivers and executors | held | `sixth-kill-fails-a-batch-job`, `timers`, B. A batch job survived five kills in one round, and failed at the sixth |
| 32. Children end with their node | held | `timers` |
| 33. A bug fails one job; `resume` | **broken** | `leak-in-lender-fails-steady-borrower`. Held in `clients`, `sixth-kill-fails-a-batch-job`, `buggy_jobs`, `own-memory-bug-waits-after-a-drain` |
| 34. `--checkpoints` | **broken** | `paused-workers-let-restore-pass-under-mount-point`, `java-file-uri-skips-mount-checks`. Held in `namenode-fails-over`, `leader-makes-checkpoint-directory-under-missing-mount` |
| 35. Progress under constant faults | held | `flapping_workers`, B. All moved again within 20 s in B, and 55 s in A. `nights_under_load` was not run |
| 36. Acknowledged updates survive | **broken** | `replaced-worker-answers-for-its-namesake`, `rolled-back-controllers-pass-for-a-restart`. Held in `clients`, `churn`, `disks`, `timers`, B, `reused-address-stands-in-for-witness`, `leader-makes-checkpoint-directory-under-missing-mount`, `update-on-top-of-just-deleted-file-is-lost` |
| 37. An id counts once | held | `clients`, `churn`, `stale_repeats`, `limits`, B |
| 38. Reads are never undone | **broken** | `replaced-worker-answers-for-its-namesake`, `rolled-back-controllers-pass-for-a-restart`. Held in `clients`, `churn`, B, `reused-address-stands-in-for-witness`, `backup-copied-over-controllers-undoes-update` |
| 39. Refused means unchanged | held | `clients`, `full-controllers-without-majority`, `limits`, B, `woken-standby-repeats-update-in-later-job`, `delayed-update-counts-in-later-job` |
| 40. HTTP and Python calls | held | `clients`, `woken-standby-repeats-update-in-later-job` |
| 41. A failed job keeps name and data | held | `clients` |
| 42. Exit status | **broken** | `final-slash-after-glob-reads-files`, `link-into-missing-mount-is-left-out`, `marker-hides-missing-mount-within-input`, `restore-waits-for-mistyped-checkpoints-bucket`, `csv-options-skip-removed-and-seeds`, `hidden-file-spoils-common-crawl-layout`, `utf16-beyond-latin1-is-read-as-garbage`, `brief-loss-of-mount-fails-restore`, `mistyped-glob-over-empty-directories-times-out`, `one-missing-locale-makes-names-ascii`, `webhdfs-unclosed-file-is-read-in-part`. Held in `clients`, B, `s3-denied-head-leaves-old-parts`, `s3-stray-404-drops-input` |
| 43. `_SUCCESS` | held | `errors_in_commits`, `phases_on_s3`, B |
| 44. `--overwrite` keeps the old output | held | `errors_in_commits`, `phases_on_s3`, B, `s3-denied-head-leaves-old-parts`, `s3-stray-404-drops-input`, `failed-commit-destroys-old-output`. The known issue of a commit that failed under 33b22c0c was not tried |
| 45. `--overwrite` spares other files | held | `other-jobs`, `overwrite-replaces-input-through-bind-mount` |
| 46. Two jobs never mix | held | `rival_jobs`, `phases_on_s3` |
| 47. `--attach` | held | `clients`, `other-jobs` |
| 48. `cancel` | held | `clients`, B. The known issue of `cancel` without any mount was not tried |
| 49. Changed or damaged input | **broken** | `damaged-bit-without-checksum-goes-unnoticed`, `rename-changes-what-a-parser-reads-from-the-name`, `parquet-cut-to-its-magic-is-read-as-text`. Held in `changed_input`, `kmeans-misses-file-added-before-recovery` |
| 50. Bad records | held | `other-jobs`, `loading_numbers` |
| 51. PageRank | held | `options`, B |
| 52. The other jobs | **broken** | `utf16-beyond-latin1-is-read-as-garbage`. Held in `other-jobs`, `text_components_and_paths`, `kmeans-fails-on-widely-spread-values`. k-means had only one small case |
| 53. Text ids | **broken** | `csv-options-skip-removed-and-seeds`. Held in `options`, `text_components_and_paths`, B |
| 54. Saved graphs | **broken** | `csv-options-skip-removed-and-seeds`. Held in `nights_of_numbers` |
| 55. `import` | held | `damaged_graphs` |
| 56. Only tables must fit | held | `damaged_input_files`, `many-seeds-fill-heap`. The known issue of very slow renumbering was not tried |
| 57. Tables that cannot fit | held | `many-seeds-fill-heap`, `own-memory-bug-waits-after-a-drain`. Only these two cases |
| 58. Interrupted loads | held | `damaged_input_files`, `loading_numbers` |
| 59. A version is whole | held | `published_tables`, B |
| 60. No wrong row | held | `clients`, `published_tables`, B |
| 61. Reads see the latest version | held | `clients`, `published_tables`, B. But see `stalled-restore-publishes-again-over-later-table` |
| 62. Tables survive | **broken** | `healed-cut-leaves-one-copy`, `slow-link-leaves-one-copy`. Held in `dead_disk`, `upgrade`, `published_tables`, `drain-takes-table-down-to-one-copy` |
| 63. `REQUIRED` and `LATEST` | held | `versions` |
| 64. How long old versions stay | held | `versions`. The hour was not tried |
| 65. A job's backup | held | `backups`, B |
| 66. A table's backup | held | `backups`, B |
| 67. Faults during a backup | **broken** | `paused-workers-let-restore-pass-under-mount-point`, `stalled-restore-publishes-again-over-later-table`, `brief-loss-of-mount-fails-restore`, `outage-of-input-store-fails-restore`. Held in B |
| 68. Damaged backups | held | `hot-keys-and-verify`, `backups` |
| 69. `restore` | **broken** | `restored-job-fails-for-new-table-version`, `paused-workers-let-restore-pass-under-mount-point`. Held in `backups`, `upgrade`, B |
| 70. Ids after a restore | held | `backups`, `upgrade` |
| 71. Upgrades | **broken** | `copied-csv-with-timestamps-stops-upgraded-job`, `old-jar-that-exits-late-lets-tables-swap`, `restore-jar-with-other-partitioner-hides-keys`. Held in `upgrade` |
| 72. No URL is lost | held | `frontier`, B, `cut-off-gateway-deletes-later-urls` |
| 73. No URL comes back early | held | `stale_repeats`, B |
| 74. One lease | held | B, `frontier-lease-ends-while-extension-waits` |
| 75. Politeness | held | B, `frontier-delay-broken-by-late-checkpoint` |
| 76. A bad URL fails alone | held | `stale_repeats`, B, `frontier-bad-url-ends-the-stream` |
| 77. Frontier calls in a recovery | held | `frontier` |
| 78. `ListURLs` | held | `frontier` |
| 79. Gateways | held | `frontier`, `frontier-filter-stalls-all-crawlers` |
| 80. `--order-by` | held | `ordered_frontier` |
| 81. Mutual TLS and roles | held | `roles`, B, `stranger-blocks-election-port` |
| 82. Revocation | **broken** | `revoke-misses-credentials-replaced-by-copy`. Held in `revocation` |
| 83. File modes | held | `clients`, `down_and_up` |
| 84. Floods | held | `limits`, `frontier-filter-stalls-all-crawlers`. Beside 64 flooding connections an update took at most 8 s, on busy cores, against 0.6 s before |
| 85. Loopback only | held | `clients`, `down_and_up` |
| 86. HDFS and S3 | **broken** | `webhdfs-unclosed-file-is-read-in-part`. Held in `namenode-fails-over`, `phases_on_s3`, `dead_datanodes`, `s3-denied-head-leaves-old-parts`, `s3-stray-404-drops-input` |
| 87. YARN | held | `yarn` |
