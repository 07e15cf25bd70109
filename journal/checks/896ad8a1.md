# The independent check of 896ad8a1

**The check failed.** Of the 87 promises, 26 are broken, 61 held and 0 were not checked.
Runs broke 19. The other 7 are broken by known issues of the README that these runs did not show, as their rows say.

Every node was its own process, on ten cores of one machine, for 33 minutes. Under random faults and load, no update was lost or doubled, no read was stale, and no output was wrong.
This check found no new bug: each failure is a known issue or another tester's find. "Held" means only that these runs did not break it. Later commits were not tested.

## The runs

These are all 138 runs. Five or more ran at a time, in namespaces of their own, and **the cores were mostly 80 to 100% busy.** No failure was repeated until it passed.
`main` is `verification/faults/check --faults 45`: 49 faults of 23 kinds, 3,129 saved updates, 2,841 reads, 12,647 leases, 16 batch jobs, 35 versions and 13 backups. The other names are as in [the check of 39fadd69](39fadd69.md), or are cases. Numbers are seeds.

| Outcome | Runs |
|---|---|
| **Failed** | `rolled-back-controllers-pass-for-a-restart`, `damaged-bit-without-checksum-goes-unnoticed`, `publishing-waits-for-a-left-out-full-disk`, `unnamed-witness-waits-for-an-operator`, `churn@1` 8961, `copied-csv-with-timestamps-stops-upgraded-job`, `leak-in-lender-fails-steady-borrower`, `uncached-input-with-new-times-stops-upgraded-job`, `drained-worker-is-awaited-after-two-lost-disks`, `old-jar-that-fails-early-lets-tables-swap`, `added-worker-stops-saving-while-a-controller-is-down`, `brief-loss-of-mount-costs-batch-checkpoint`, `java-checkpoints-beyond-ascii-need-a-locale`, `java-checkpoints-uri-becomes-local-directory`, `failover-during-waiting-drain-stops-serving-job`, `inherited-waiting-drain-stops-saving`, `key-check-strands-updates-since-earlier-restore`, `revoke-misses-credentials-between-two-copies`, `csv-option-misreads-plain-removed-list`, `upgrade-fails-batch-job-with-removed-and-csv`, `java-relative-checkpoints-go-astray-without-locale`, `revoke-misses-credentials-before-whole-copy`, `cut-off-worker-is-waited-for-once-per-file`, `sums`, `cut-off-worker-is-waited-for-once-per-file@2` |
| No verdict | `final-slash-after-glob-reads-files` |
| Held | `clients` 89692, `backups` 89625, `published_tables` 89803, `main` 89876, `phases_on_s3` 90161, `versions` 90514, `other-jobs` 90448, `damaged_input_files` 89779, `replaced-worker-answers-for-its-namesake`, `drained-full-disk-becomes-a-link`, `disks` 90010, `timers` 90551, `upgrade-from-39fadd69`, `frontier` 89690, `absent_holders` 89695, `full-controllers-without-majority`, `hot-keys-and-verify`, `link-into-missing-mount-is-left-out`, `healed-cut-leaves-one-copy`, `limits` 90219, `many-seeds-fill-heap`, `restore-waits-for-mistyped-checkpoints-bucket`, `deleted-checkpoint-directory-stops-checkpoints-and-drain`, `rename-changes-what-a-parser-reads-from-the-name`, `marker-hides-missing-mount-within-input`, `own-memory-bug-waits-after-a-drain`, `old-jar-that-exits-late-lets-tables-swap`, `revoke-misses-credentials-replaced-by-copy`, `restore-jar-with-other-partitioner-hides-keys`, `changed_input` 90203, `stalled-restore-publishes-again-over-later-table`, `restored-job-fails-for-new-table-version`, `returning-worker-stops-saving`, `java-file-uri-skips-mount-checks`, `utf16-beyond-latin1-is-read-as-garbage`, `csv-options-skip-removed-and-seeds`, `parquet-cut-to-its-magic-is-read-as-text`, `one-missing-locale-makes-names-ascii`, `brief-loss-of-mount-fails-restore`, `hidden-file-spoils-common-crawl-layout`, `damaged_graphs` 89911, `webhdfs-unclosed-file-is-read-in-part`, `slow-link-leaves-one-copy`, `copied-csv-project-case`, `ordered_frontier` 90053, `outage-of-input-store-fails-restore`, `old_controllers` 90539, `copy-that-breaks-off-is-not-reported`, `paused-workers-let-restore-pass-under-mount-point`, `slower-link-leaves-two-copies`, `drained-full-disk-is-awaited-for-an-hour`, `backup-of-cancelled-job-waits-for-a-mount`, `waiting-drain-stops-saving-when-a-worker-is-added`, `yarn` 89894, `lost-and-found-under-glob-hides-missing-mount`, `lost-and-found-hides-missing-mount`, `mistyped-glob-over-empty-directories-times-out`, `brackets-and-empty-directories-stall-load`, `down_and_up` 90293, `drain-takes-table-down-to-one-copy`, `circle-of-loans-fails-a-lender`, `missing_mount` 89819, `two_controller_disks` 90086, `buggy_jobs` 90058, `errors_in_commits` 89758, `nights_of_numbers` 89744, `no_good_copy` 90292, `sixth-kill-fails-a-batch-job`, `revocation` 89825, `options` 90071, `slow_worker` 89651, `namenode-fails-over`, `frontier-filter-stalls-all-crawlers`, `frontier-bad-url-ends-the-stream`, `overwrite-replaces-input-through-bind-mount`, `two_lost_together` 90155, `drain` 89857, `frontier-lease-ends-while-extension-waits`, `lost-checkpoint-is-not-waited-for`, `string-codec-merges-different-keys`, `loop-state-differs-after-recovery`, `kmeans-fails-on-widely-spread-values`, `update-on-top-of-just-deleted-file-is-lost`, `churn@3` 8962, `one-copy-on-four-workers`, `leader-makes-checkpoint-directory-under-missing-mount`, `two-lost-machines-wait-for-old-names`, `reused-address-stands-in-for-witness`, `backup-copied-over-controllers-undoes-update`, `stale_repeats` 90034, `whole_model` 90125, `flapping_workers` 89729, `text_components_and_paths` 90290, `upgrade` 90522, `loading_numbers` 89973, `dead_datanodes` 90307, `woken-standby-repeats-update-in-later-job`, `s3-denied-head-leaves-old-parts`, `frontier-delay-broken-by-late-checkpoint`, `http-beside-a-mute-leader`, `cut-off-gateway-deletes-later-urls`, `delayed-update-counts-in-later-job`, `kmeans-misses-file-added-before-recovery`, `stranger-blocks-election-port`, `s3-stray-404-drops-input`, `failed-commit-destroys-old-output`, `roles` 90119, `dead_disk` 90456 |
| Held, without the trigger | `uncached-input-with-new-times-stops-upgraded-job@control`, `added-worker-stops-saving-while-a-controller-is-down@control`, `lost-and-found-under-glob-hides-missing-mount@mounted`, `old-jar-that-fails-early-lets-tables-swap@control` |

Not run for lack of time: `rival_jobs`, `one_full_disk`, `failing_executors`, `repeatedly-paused-worker-is-kept`. `slow-copy-is-begun-again-for-ever` was left to another tester.

## Runs that need a word

- **Failures that the README does not list:** `cut-off-worker-is-waited-for-once-per-file`, `key-check-strands-updates-since-earlier-restore`, `csv-option-misreads-plain-removed-list`, `upgrade-fails-batch-job-with-removed-and-csv`, the two of `revoke` and the three of the Java client's checkpoints.
- **`cut-off-worker-is-waited-for-once-per-file`** took 299 s and 17 failed attempts, against the journal's 185 s. A second run gave 302 s and 17. So the wait seems to have grown, but 39fadd69 was not run beside it. It is counted against 16, which says about 8 s; its finder read 16 as setting no limit here.
- **`churn@1`** met `drained-worker-is-awaited-after-two-lost-disks`: the disks were lost 2 and 3 s after two drains. None of its 142 reads was wrong.
- **Three known issues that have only a JUnit test now show on real processes,** and held without their trigger: `uncached-input-with-new-times-stops-upgraded-job`, `old-jar-that-fails-early-lets-tables-swap` (exit 0, and two tables swap their data) and `added-worker-stops-saving-while-a-controller-is-down`.
- **`copied-csv-with-timestamps-stops-upgraded-job`** is the earlier check's form, whose parser takes any text. That is the part which is still a known issue. The project's case of that name held, as `copied-csv-project-case`.
- **`final-slash-after-glob-reads-files`** expects a result, but the glob is now refused with a clear message. That is right, and the script is out of date.
- **`lost-and-found-under-glob-hides-missing-mount`** gave no wrong answer, but ended with exit 1 and a stack trace. With the mount there from the start it exits with 2. Seen once, and not counted.
- **`upgrade-from-39fadd69`** is `upgrade` through 705956eb and 39fadd69, with seed 89671.

## The promises

A row that held names at most three of its runs.

| Promise | Outcome | By what |
|---|---|---|
| 1. Updates merge once | held | `main`, `string-codec-merges-different-keys`, `whole_model` |
| 2. Whole rounds | held | `main`, `whole_model` |
| 3. Saved means saved | held | `main`, `update-on-top-of-just-deleted-file-is-lost` |
| 4. Recovery from the last checkpoint | **broken** | `rolled-back-controllers-pass-for-a-restart`, `brief-loss-of-mount-costs-batch-checkpoint` |
| 5. Identical results | held | `main`, `sixth-kill-fails-a-batch-job`, `options` |
| 6. Error of a plain sum | held | `sums` |
| 7. Never stale | held | `clients`, `main`, `churn@3` |
| 8. A fault costs only time | **broken** | `publishing-waits-for-a-left-out-full-disk`; also the stops under 17 and 20 |
| 9. Old disks catch up | **broken** | `rolled-back-controllers-pass-for-a-restart` |
| 10. Saved data is never lost | **broken** | `rolled-back-controllers-pass-for-a-restart`, `key-check-strands-updates-since-earlier-restore` |
| 11. Recompute rather than wait | held | `limits`, `no_good_copy`, `lost-checkpoint-is-not-waited-for` |
| 12. Stragglers | **broken** | Known issue, **not run**: a slow worker just under the margin is never left out |
| 13. Quick checkpoints | **broken** | `sums`. 0.17 s, against a round of 0.11 s |
| 14. Workers may fail | held | `main`, `timers` |
| 15. A worker is taken in again | **broken** | Known issue, **not run**: a worker that returns after an hour while a controller is down stops all saving |
| 16. Broken paths | **broken** | `cut-off-worker-is-waited-for-once-per-file`; see above |
| 17. A standby takes over | **broken** | `added-worker-stops-saving-while-a-controller-is-down`, `failover-during-waiting-drain-stops-serving-job`, `inherited-waiting-drain-stops-saving` |
| 18. A paused leader evicts nobody | held | `timers` |
| 19. Power loss | held | `main`, `down_and_up` |
| 20. Any two disks | **broken** | `rolled-back-controllers-pass-for-a-restart`, `unnamed-witness-waits-for-an-operator`, `drained-worker-is-awaited-after-two-lost-disks`, `churn@1` |
| 21. A controller's full disk | held | `full-controllers-without-majority` |
| 22. A worker's bad disk | **broken** | Known issue, **not run**: a job whose own workers' disks are all full does not save on the others |
| 23. Too few writable disks | held | `disks` |
| 24. Faulty machines | **broken** | `publishing-waits-for-a-left-out-full-disk` |
| 25. Clocks | held | `clients` |
| 26. No majority; old controllers | held | `full-controllers-without-majority`, `old_controllers`, `two_lost_together` |
| 27. Never on one disk | held | `absent_holders`, `one-copy-on-four-workers` |
| 28. Three lost disks | held | `absent_holders`, `no_good_copy` |
| 29. Repair | held | `published_tables`, `disks`, `dead_disk` |
| 30. `drain` | **broken** | `inherited-waiting-drain-stops-saving`: the drain does not end. None returned early |
| 31. Killed drivers and executors | held | `main`, `timers`, `sixth-kill-fails-a-batch-job` |
| 32. Children end with their node | held | `timers` |
| 33. A bug fails one job; `resume` | **broken** | `leak-in-lender-fails-steady-borrower` |
| 34. `--checkpoints` | **broken** | `brief-loss-of-mount-costs-batch-checkpoint`, `java-checkpoints-uri-becomes-local-directory`, `java-relative-checkpoints-go-astray-without-locale`, `java-checkpoints-beyond-ascii-need-a-locale` |
| 35. Progress under constant faults | **broken** | Known issue, **not run**: faults in quick succession keep a first load of text ids from finishing |
| 36. Acknowledged updates survive | **broken** | `rolled-back-controllers-pass-for-a-restart` |
| 37. An id counts once | held | `clients`, `main`, `limits` |
| 38. Reads are never undone | **broken** | `rolled-back-controllers-pass-for-a-restart` |
| 39. Refused means unchanged | held | `clients`, `main`, `full-controllers-without-majority` |
| 40. HTTP and Python calls | held | `clients`, `woken-standby-repeats-update-in-later-job` |
| 41. A failed job keeps name and data | held | `clients` |
| 42. Exit status | **broken** | `csv-option-misreads-plain-removed-list` |
| 43. `_SUCCESS` | held | `main`, `phases_on_s3`, `errors_in_commits` |
| 44. `--overwrite` keeps the old output | **broken** | Known issue, **not run**: a commit that failed under 33b22c0c is not finished |
| 45. `--overwrite` spares other files | held | `other-jobs`, `overwrite-replaces-input-through-bind-mount` |
| 46. Two jobs never mix | held | `phases_on_s3` |
| 47. `--attach` | held | `clients`, `other-jobs` |
| 48. `cancel` | **broken** | Known issue, **not run**: `cancel` without any mount leaves the files of a failed commit |
| 49. Changed or damaged input | **broken** | `damaged-bit-without-checksum-goes-unnoticed` |
| 50. Bad records | held | `other-jobs`, `loading_numbers` |
| 51. PageRank | held | `main`, `options` |
| 52. The other jobs | held | `other-jobs`, `utf16-beyond-latin1-is-read-as-garbage`, `kmeans-fails-on-widely-spread-values`. k-means had only one small case |
| 53. Text ids | held | `main`, `csv-options-skip-removed-and-seeds`, `options` |
| 54. Saved graphs | **broken** | `csv-option-misreads-plain-removed-list` |
| 55. `import` | held | `damaged_graphs` |
| 56. Only tables must fit | held | `damaged_input_files`, `many-seeds-fill-heap`. The known issue of slow renumbering costs only time, and was not run |
| 57. Tables that cannot fit | held | `many-seeds-fill-heap`, `own-memory-bug-waits-after-a-drain`. Only these two cases |
| 58. Interrupted loads | held | `damaged_input_files`, `loading_numbers` |
| 59. A version is whole | held | `published_tables`, `main` |
| 60. No wrong row | held | `clients`, `published_tables`, `main` |
| 61. Reads see the latest version | held | `clients`, `published_tables`, `main` |
| 62. Tables survive | **broken** | Known issue, **run but not shown**: a very slow link leaves fewer copies. `slower-link-leaves-two-copies` held in its one run |
| 63. `REQUIRED` and `LATEST` | held | `versions` |
| 64. How long old versions stay | held | `versions`. The hour was not tried |
| 65. A job's backup | held | `backups`, `main` |
| 66. A table's backup | held | `backups`, `main` |
| 67. Faults during a backup | held | `main`, `stalled-restore-publishes-again-over-later-table`, `brief-loss-of-mount-fails-restore` |
| 68. Damaged backups | held | `backups`, `hot-keys-and-verify` |
| 69. `restore` | held | `backups`, `main`, `upgrade-from-39fadd69`. The known issue of a restore that fails late leaves only a directory, and was not run |
| 70. Ids after a restore | held | `backups`, `upgrade-from-39fadd69`, `upgrade` |
| 71. Upgrades | **broken** | `uncached-input-with-new-times-stops-upgraded-job`, `copied-csv-with-timestamps-stops-upgraded-job`, `old-jar-that-fails-early-lets-tables-swap`, `upgrade-fails-batch-job-with-removed-and-csv`, `key-check-strands-updates-since-earlier-restore` |
| 72. No URL is lost | held | `main`, `frontier`, `cut-off-gateway-deletes-later-urls` |
| 73. No URL comes back early | held | `main`, `stale_repeats` |
| 74. One lease | held | `main`, `frontier-lease-ends-while-extension-waits` |
| 75. Politeness | held | `main`, `frontier-delay-broken-by-late-checkpoint` |
| 76. A bad URL fails alone | held | `main`, `frontier-bad-url-ends-the-stream`, `stale_repeats` |
| 77. Frontier calls in a recovery | held | `frontier` |
| 78. `ListURLs` | held | `frontier` |
| 79. Gateways | held | `frontier`, `frontier-filter-stalls-all-crawlers` |
| 80. `--order-by` | held | `ordered_frontier` |
| 81. Mutual TLS and roles | held | `main`, `stranger-blocks-election-port`, `roles` |
| 82. Revocation | **broken** | `revoke-misses-credentials-between-two-copies`, `revoke-misses-credentials-before-whole-copy` |
| 83. File modes | held | `clients`, `down_and_up` |
| 84. Floods | held | `limits`, `frontier-filter-stalls-all-crawlers` |
| 85. Loopback only | held | `clients`, `down_and_up` |
| 86. HDFS and S3 | held | `phases_on_s3`, `webhdfs-unclosed-file-is-read-in-part`, `namenode-fails-over` |
| 87. YARN | held | `yarn` |
