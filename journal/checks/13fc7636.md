# The independent check of 13fc7636

**The check failed.** Of the 87 promises, 61 were broken, 21 held, and 5 were not checked.

Every node was its own process, on six cores of one machine. Under random faults and load, no update was lost or doubled, no read of a table was stale, and no output was wrong.
The promises were broken by the particular requests and faults of the known bugs, all of which still show, and by new ones. "Held" means only that these runs did not break it.
Promises 40, 41, 80 and 85 were checked against this list for the first time: 40 was broken, and the others held.

## New bugs from this check

| Case | Promises | What happens |
|---|---|---|
| `woken-leader-says-running-job-is-done` | 8, 40 | A leader that wakes from a pause answers `GET /v1/jobs/NAME` from its old state: `done` for a job that has just begun, or 404 |
| `long-job-is-forgotten-as-it-stops` | 33, 47 | Jobs are forgotten in the order of their submission. A long job that has just stopped loses its checkpoint, or `--attach` runs it again |
| `cluster-directory-is-readable-by-everyone` | 83 | It has the mode 755, so any user can read the passwords in `zookeeper.properties` |
| `checkpoint-takes-longer-than-a-round` | 13 | 0.23 to 0.27 s, against a round of 0.15 to 0.16 s. `docs/scaling.md` admits as much |

## The runs

`check` is `verification/faults/check`. The other scripts are in [`client-checks`](../../verification/faults/client-checks/README.md), and the promises are numbered as in [the saved list](13fc7636-promises.md). Most runs shared the six cores with one to three others.

| Run | Command | Outcome |
|---|---|---|
| A | `check PACKAGE DIR --faults 45 --clusters 1 --seed 9101 --only 9101` | Held. 49 faults of 23 kinds, 6,044 saved updates, 5,487 reads, 17,172 leases, 33 batch jobs, 30 versions, 11 restored backups |
| B | `check PACKAGE DIR --seed 9103 --beside 2 --only ordered_frontier http_roles whole_model published_tables backups submitted_and_cancelled` | Held. 31 faults |
| C | The same with `drain children_alone revocation roles no_good_copy absent_holders two_lost_together erased_controllers down_and_up changed_input one_full_disk` | **Failed:** `children_alone` broke `progress` five times; see below. The other ten held. 16 faults |
| D | The same with `steered_frontier damaged_graphs rival_jobs loading_text` | Held. 34 faults |
| E | `check PACKAGE DIR --seed 9103 --only children_alone`, by itself | Held. 14 faults |
| F | `clients-under-faults PACKAGE integrations/python DIR 9102 240` | Held. 22 faults, 3,630 calls |
| G | `BULK=1 clients-under-faults ... 9104 300` | Held. 24 faults, 112 batches of 8,000 updates. That was too few for ids to be forgotten, so H has one partition instead of three |
| H | `BULK=1 CLOCKS=1 clients-under-faults ... 9105 240` | **Failed** on 83, which F and G did not yet check. The rest held. 17 faults, 22 steps of every clock, 146 batches, 24 repeats of forgotten ids |
| I | `sums-and-checkpoints PACKAGE DIR`, three times, the last on tmpfs | **Failed** on 13 each time. 6 held |
| J | `returning-worker PACKAGE DIR` | **Failed:** one of 22 workers was still idle 150 s after it returned. With `CONTROL=1`, one of 20 was taken in after 5 s |
| K | 56 cases of the independent review | **All 56 showed their bugs.** They were chosen to cover the promises. The other 87 known cases were not run |
| L | The four new cases above | **They showed** in 4 of 4, 3 of 3, 2 of 2 and 1 of 1 runs (the last also in I). Each passed its control |
| M | Eight new cases by other testers of this commit, once each | **Seven showed**, and are marked * below. One of those first exited with 2, for a missing setting. `restore-never-gives-up-on-hung-disk` was stopped after 130 s, undecided |
| N | A revoked client asks a leader that was paused through the revocation; three runs of four pauses, and a control | Held: nothing was answered. The script was not kept |

In C, `children_alone` saved no update for 101 s, and some keys could not be read back within the time limit. Up to five clusters were then sharing the six cores, and heartbeats were over a second late.
No answer was wrong. With the same seed and idle cores (E), the longest gap was 5 s. So it is put down to overload, although that was not proved.

A seed fixes the workload and the faults, but not the timing. F to H kill, pause and erase nodes; only A to D cut networks and drop unsynced writes. S3 and YARN were the cases' small stand-ins.
HDFS, an outside ZooKeeper under load, five controllers, more than 22 workers and the other scenarios of `check` were not run.

## The promises

A name is a case from K, L or M. One or two are given for each promise, although more may break it.

| Promise | Outcome | By what |
|---|---|---|
| 1. Updates merge once | **broken** | `string-codec-merges-different-keys` |
| 2. Whole rounds | held | A, B: the ledger and `whole_model` |
| 3. Saved means saved | **broken** | `saves-on-top-of-lost-file` |
| 4. Recovery from the last checkpoint | **broken** | `two-lost-controller-disks-undo-update` |
| 5. Identical results | **broken** | `loop-state-differs-after-recovery` |
| 6. Error of a plain sum | held | I: about 1e-5 of the bound, through a worker's death |
| 7. Never stale | held | A, F to H |
| 8. A fault costs only time | **broken** | `woken-leader-says-running-job-is-done`, `shared-values-fail-job-after-recovery`, `kept-part-misaligns-two-outputs` |
| 9. Old disks catch up | **broken** | `restarts-defeat-rollback-check`, with the only controller's disk. Held in A for single disks |
| 10. Saved data is never lost | **broken** | `two-lost-controller-disks-undo-update`, `resume-replaces-later-jobs-output`, `http-drop-ignores-version-in-body` |
| 11. Recompute rather than wait | **broken** | `batch-job-fails-without-its-checkpoint-store` |
| 12. Stragglers | **broken** | `repeatedly-paused-worker-is-kept`. Combining at the sender was not measured |
| 13. Quick checkpoints | **broken** | I, `checkpoint-takes-longer-than-a-round` |
| 14. Workers may fail | **broken** | `short-pause-fails-job-that-fills-memory` |
| 15. A worker is taken in again | **broken** | J |
| 16. Broken paths | held | A, for single paths. `short-network-outage-suspends-most-workers` showed, but it runs in the simulator |
| 17. A standby takes over | **broken** | `hung-disk-of-leader-stops-cluster` |
| 18. A paused leader evicts nobody | held | A, for a pause of all nodes. A pause of the leader alone was not judged for this |
| 19. Power loss | **broken** | `uneven-boot-after-power-loss-fails-job` |
| 20. Any two disks | **broken** | `left-out-worker-leaves-two-copies`, `two-lost-controller-disks-undo-update` |
| 21. A controller's full disk | held | A, C: `one_full_disk`. Not tried without a majority |
| 22. A worker's bad disk | **broken** | `two-hung-disks-stop-service` |
| 23. Too few writable disks | **broken** | `serving-job-stalls-beside-three-good-disks` |
| 24. Faulty machines | **broken** | `two-full-disks-fail-job` |
| 25. Clocks | held | H, with steps of up to 200 days. Files' times and the frontier's dates were not stepped |
| 26. No majority; old controllers | **broken** | `restarts-defeat-rollback-check`, `old-controllers-hide-the-reason` |
| 27. Never on one disk | **broken** | `one-copy-on-four-workers`, if the cluster's workers count as the job's. Held in C: `absent_holders` |
| 28. Three lost disks | held | C: `no_good_copy`, `absent_holders` |
| 29. Repair | **broken** | `dead-disk-is-never-repaired` |
| 30. `drain` | held | B, C: `drain` |
| 31. Killed drivers and executors | **broken** | `leader-cannot-start-driver-fails-service`. Plain kills and pauses held in A and E to H |
| 32. Children end with their node | held | C, E |
| 33. A bug fails one job; `resume` | **broken** | `long-job-is-forgotten-as-it-stops`, `reused-executor-keeps-last-jobs-memory` |
| 34. `--checkpoints` | **broken** | `s3-late-delete-removes-saved-checkpoint`, `failed-job-cannot-be-backed-up-after-disk-loss` |
| 35. Progress under constant faults | **broken** | `two-flapping-workers-starve-job` |
| 36. Acknowledged updates survive | **broken** | `two-lost-controller-disks-undo-update`, `touched-input-strands-serving-job` |
| 37. An id counts once | **broken** | `java-update-ids-collide-on-surrogates`. Held in A and F to H |
| 38. Reads are never undone | **broken** | `two-lost-controller-disks-undo-update` |
| 39. Refused means unchanged | **broken** | `refused-update-counts-when-serving-job-ends`, `python-refused-run-starts-later`* |
| 40. HTTP and Python calls | **broken** | `woken-leader-says-running-job-is-done`, `delayed-update-counts-in-later-job`*. In F to H every kind of call survived, and no repeated `submission` started a job |
| 41. A failed job keeps name and data | held | F to H: through all faults, 65 later jobs and two erased disks. `run`, `--attach`, `PUT` and `restore` were refused the name |
| 42. Exit status | **broken** | `table-top-ignores-failed-write`, `kept-part-misaligns-two-outputs` |
| 43. `_SUCCESS` | **broken** | `s3-late-copy-leaves-tombstone-in-output`*. Held on local files in A |
| 44. `--overwrite` keeps the old output | **broken** | `failed-commit-destroys-old-output` |
| 45. `--overwrite` spares other files | **broken** | `overwrite-replaces-subdirectory-of-input` |
| 46. Two jobs never mix | held | A, D: `rival_jobs`, on local files |
| 47. `--attach` | **broken** | `long-job-is-forgotten-as-it-stops`, `attach-succeeds-for-lost-table` |
| 48. `cancel` | **broken** | `cancel-hangs-on-hung-output-store` |
| 49. Changed or damaged input | **broken** | `zeroed-compressed-file-is-skipped`, `saved-graph-replaced-under-a-job` |
| 50. Bad records | **broken** | `by-host-bad-records-differ` |
| 51. PageRank | **broken** | `pagerank-start-revives-untrusted-pages` |
| 52. The other jobs | **broken** | `tsv-empty-field-shifts-columns`, for paths. Of the rest, only components was compared |
| 53. Text ids | **broken** | `export-writes-line-breaks-of-ids` |
| 54. Saved graphs | **broken** | `changes-cut-to-no-bytes-are-ignored`, `saved-graph-replaced-during-load-mixes-graphs` |
| 55. `import` | **broken** | `overwrite-replaces-subdirectory-of-input`. Damaged graphs were refused in D |
| 56. Only tables must fit | **broken** | `many-partitions-fill-heap-while-loading` |
| 57. Tables that cannot fit | **broken** | `resume-with-more-workers-never-fits` |
| 58. Interrupted loads | held | A, D: `loading_text` |
| 59. A version is whole | held | A, B |
| 60. No wrong row | **broken** | `java-client-reads-other-table-after-restore`*, `export-writes-line-breaks-of-ids` |
| 61. Reads see the latest version | **broken** | `java-client-reads-other-table-after-restore`*. Held at a deposed leader in B |
| 62. Tables survive | **broken** | `dead-disk-is-never-repaired` |
| 63. `REQUIRED` and `LATEST` | not checked | Jobs read published tables in A and B, but no version was replaced on purpose during a recovery or a round |
| 64. How long old versions stay | not checked |  |
| 65. A job's backup | **broken** | `backup-switches-to-later-job-of-the-name`*. Held in A and B |
| 66. A table's backup | held | A, B |
| 67. Faults during a backup | held | A, B. The time limit was not decided (M). `large-block-file-system-saves-nothing` makes a backup fail with no fault |
| 68. Damaged backups | held | B, for `restore` |
| 69. `restore` | held | A, B |
| 70. Ids after a restore | held | B |
| 71. Upgrades | **broken** | `upgrade-strands-serving-job` |
| 72. No URL is lost | **broken** | `second-frontier-takes-the-port`, `frontier-repeat-undoes-later-completion` |
| 73. No URL comes back early | **broken** | `frontier-repeat-with-reordered-metadata` |
| 74. One lease | **broken** | `frontier-repeat-with-reordered-metadata` |
| 75. Politeness | **broken** | `frontier-delay-broken-by-late-checkpoint` |
| 76. A bad URL fails alone | **broken** | `frontier-bad-url-ends-the-stream`*, `frontier-repeat-undoes-later-completion` |
| 77. Frontier calls in a recovery | not checked | The crawl went on through every fault of A and E, but neither the minute nor a stream's survival was judged |
| 78. `ListURLs` | not checked | It was right after each fault in D, but no worker failed during a call |
| 79. Gateways | not checked | All three served in A, but no call tried to exhaust one |
| 80. `--order-by` | held | B: `ordered_frontier`, with three versions and a fault as each was published |
| 81. Mutual TLS and roles | **broken** | `debug-folder-beside-state-opens-debugger`. Ports and roles held in A to C |
| 82. Revocation | **broken** | `revoke-by-directory-misses-replaced-credentials`*; `revoke-leaves-http-connections-open` showed too. Held in B, C and N |
| 83. File modes | **broken** | H, `cluster-directory-is-readable-by-everyone`. State directories and backups were private |
| 84. Floods | **broken** | `read-role-fails-serving-job-with-long-service-names` |
| 85. Loopback only | held | A, C, F to H: with `--listen 0.0.0.0` the plain frontier stayed on loopback, and an open dashboard needed its token |
| 86. HDFS and S3 | **broken** | `s3-late-delete-removes-saved-checkpoint`, `s3-cut-answer-in-commit-destroys-old-output`. HDFS was not checked |
| 87. YARN | **broken** | `yarn-down-with-other-hadoop-deletes-keys`. Replacing containers was not checked |
