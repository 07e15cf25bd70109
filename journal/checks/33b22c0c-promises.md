# The independent check of 33b22c0c

**The check failed.** Of the 87 promises, 30 were broken and 57 held. Each had some check, but several only a narrow one, as their rows say.

Every node was its own process, on eight cores of one machine, for an hour. Under random faults and load, no update was lost or doubled, no read was stale, and no output was wrong.
The promises were broken by the known issues, all of which still show, by five new bugs from this check, and by new bugs that other testers found. "Held" means only that these runs did not break it.

## New bugs from this check

| Case | Promises | What happens |
|---|---|---|
| `required-version-changes-during-first-load` | 5, 8, 63, 64 | If a `REQUIRED` table is replaced during a job's first load, the job can read the later version and exit with 0. If it is dropped, the job can fail |
| `failed-candidacy-leaves-no-leader` | 8, 17 | A standby whose candidacy fails cannot bind its own port again. It restarts its ZooKeeper, and waits without end for the paused leader |
| `recovered-disk-does-not-unblock-service` | 22, 23 | Two of four disks hang, and one recovers. A serving job acknowledges nothing until the other does too |
| `one-lost-worker-of-ten-fails-growing-job` | 8, 14 | On ten workers, the loss of one fails a growing job for memory, although it fills under half of the heaps. On nine it waits, and finishes |
| `leader-without-mount-fails-job` | 8, 19 | A controller that is back 15 s before the output's mount fails the job. `resume` finishes it |

## The runs

`check` is `verification/faults/check`, unchanged. The other scripts are in [`client-checks`](../../verification/faults/client-checks/README.md), where `timers-and-other-jobs` and `on-yarn` are new.
Four cores mostly had one run, and the other four a scenario and a case. **They were mostly 80 to 100% busy, and the search for new bugs overloaded them at times.**

| Run | Command | Outcome |
|---|---|---|
| A | `check PACKAGE DIR --faults 40 --clusters 1 --seed 9301 --only 9301` | Held. 41 faults of 20 kinds, 3,078 saved updates, 2,776 reads, 16,330 leases, 16 batch jobs, 30 versions, 10 restored backups |
| B | `check PACKAGE DIR --seed 9303 --only NAME`, once for each name | Held: `buggy_jobs`, `renewal`, `damaged_input_files`, `ordered_frontier`, `no_good_copy`, `absent_holders`, `two_lost_together`, `old_controllers`, `backups`, `published_tables`, `whole_model`, `failing_executors`, `revocation`, `roles`, `down_and_up`, `one_full_disk`, `changed_input`, `store_refuses`, `loading_text`, `loading_in_passes`, `damaged_graphs`, `rival_jobs`, `drain`. `phases_on_hdfs` passed its own verdict, **but showed a bug**; see below |
| C | The same with `hostile_jobs` | **Failed** on 15 time limits; see below |
| D | The same with `steadily_slow_worker` | **Failed.** A second run, with samples logged to find the cause, passed narrowly; see below |
| E | `sums-and-checkpoints PACKAGE DIR` | **Failed** on 13. 6 held |
| F | `timers-and-other-jobs PACKAGE DIR 9305 timers` | Held. 26 faults, and three nodes ended beside paused children |
| G | The same with `disks` | **Failed** on 23, which is a new bug. A second claim failed only because the script looked for the wrong words in `status`; that is mended, but was not run again |
| H | The same with `other-jobs` | Held. Ten jobs, each with a lost worker, a lost worker and leader, or a power loss |
| I | `BULK=1 CLOCKS=1 clients-under-faults PACKAGE integrations/python DIR 9304 180` | **Failed** on 40: one call had no answer in 120 s; see below. The rest held. 9 faults, 14 steps of every clock |
| J | `versions-and-frontier PACKAGE integrations/python DIR 9306 frontier` | Held. 7 faults |
| K | `on-yarn PACKAGE JARS DIR` | Held. A first run could not be set up, since the script did not wait for the NodeManager |
| L | 15 of the 16 cases in `verification/cases/open` | **All showed.** E stands for the sixteenth |
| M | 60 cases of fixed bugs: 49 of the independent review, and 11 of `verification/cases/fixed` | **All held.** Two first exited with 2: `python-refused-run-starts-later` for a missing setting, and `leader-cannot-start-driver-fails-service` because its first update timed out on busy cores, which was not looked into |
| N | Eight new cases by other testers of this commit, once each | **All showed**, and are marked * below. One first exited with 2, having drawn one port twice. Their other cases were not run |
| O | The five new cases above | **They showed** in 3 of 3 settings, and in 3 of 3, 2 of 2, 2 of 2 and 2 of 2 runs. Each passed its control. Three earlier attempts at the second, which made no candidacy fail, showed nothing |
| P | 14 restarts of workers, by SIGTERM to all their processes, within one round of a batch job | Held. The script was not kept |

`drain` was started a second time by mistake, and refused its used directory. A seed fixes the workload and the faults, but not the timing.
The other scenarios of `check`, s3proxy, five controllers, an outside ZooKeeper under load and more than ten workers were not run.

## The failures that are not cases

**`phases_on_hdfs` does not judge a takeover.** It paused the leader and nothing else, and nobody led for 180 s. It then woke the leader, found the output right, and passed.
That is `failed-candidacy-leaves-no-leader`. The scenario should fail when a job ends only after the leader wakes.

**C.** Each of the 25 hostile jobs failed or was cancelled, and no other job had a recovery. But three took longer to fail than the check's 30 s, one took longer to show in `status`, and the frontier stalled nine times for 1 to 7 s.
The worst of these came while a second cluster shared the four cores. Five stalls of at most 1.3 s and one late job came without it, on cores that were 98% busy. No promise names these limits.
So C is put down to overload, although **that was not proved**.

**D.** A worker that was stopped for 18 ms of every 21 was never named, and rounds took 2.3 times as long to the end of the job. In the second run it was named after about 19 s.
There its threads got about 22% of the time that they asked for, and the others about 60%, since four workers shared four cores. That is right at the rule's factor of three, which would explain the first run too.

**I.** Five faults came within those 120 s, while two other clusters and a busy loop shared the cores. Recoveries then took 16 to 19 s, against 1 to 7 s later in the run. Other calls were answered after 93 s, and no answer was wrong.
It is put down to overload, which was not proved either.

## The promises

A name with underscores is a scenario of B. One with dashes is a case of L to O.

| Promise | Outcome | By what |
|---|---|---|
| 1. Updates merge once | held | A, `whole_model`; `string-codec-merges-different-keys` |
| 2. Whole rounds | held | A, `whole_model` |
| 3. Saved means saved | **broken** | `update-on-top-of-just-deleted-file-is-lost`. Held in A |
| 4. Recovery from the last checkpoint | held | A; `two-lost-controller-disks-undo-update` |
| 5. Identical results | **broken** | `required-version-changes-during-first-load`: a kill changes the answer. Held in A, `whole_model` and H |
| 6. Error of a plain sum | held | E: 6e-6 of the bound, through a worker's death |
| 7. Never stale | held | A, I |
| 8. A fault costs only time | **broken** | `failed-candidacy-leaves-no-leader`, `one-lost-worker-of-ten-fails-growing-job`, `leader-without-mount-fails-job` |
| 9. Old disks catch up | held | A: old, empty and corrupt disks; `restarts-defeat-rollback-check` |
| 10. Saved data is never lost | **broken** | `update-on-top-of-just-deleted-file-is-lost`, `cut-off-gateway-deletes-later-urls`*, `zookeeper-admits-same-certificate-subject`* |
| 11. Recompute rather than wait | held | `no_good_copy`; `batch-job-fails-without-its-checkpoint-store`. The 12 s and 33 s were not timed |
| 12. Stragglers | **broken** | D, where workers competed for cores. `repeatedly-paused-worker-is-kept` held. Combining was not measured |
| 13. Quick checkpoints | **broken** | E: 0.52 s, against a round of 0.30 s |
| 14. Workers may fail | **broken** | `one-lost-worker-of-ten-fails-growing-job`. In F a kill was noticed in 0.4 s, and silence in 3.2 s |
| 15. A worker is taken in again | held | F: three times, within 4 s, among five workers |
| 16. Broken paths | held | A: a broken path and a one-way path |
| 17. A standby takes over | **broken** | `failed-candidacy-leaves-no-leader`, `phases_on_hdfs`, `large-jars-fill-metadata-while-a-controller-is-down` |
| 18. A paused leader evicts nobody | held | F: seven pauses of 2 to 15 s, of the leader, all controllers or all nodes |
| 19. Power loss | **broken** | `leader-without-mount-fails-job`, `touched-file-among-many-strands-serving-job`. Held in A, G and `down_and_up` |
| 20. Any two disks | **broken** | `controller-is-listed-before-it-has-jars`*, with `--zookeeper`. Held in A, G, `published_tables` and `two-lost-controller-disks-undo-update` |
| 21. A controller's full disk | **broken** | `full-controller-leads-on-outside-zookeeper`*. Held in `one_full_disk`. Not tried without a majority |
| 22. A worker's bad disk | **broken** | `recovered-disk-does-not-unblock-service`: the one disk that still hangs is not avoided. A single bad disk held in A, G and `one_full_disk` |
| 23. Too few writable disks | **broken** | G, `recovered-disk-does-not-unblock-service`. Held for full disks |
| 24. Faulty machines | **broken** | `publishing-waits-for-a-left-out-full-disk`. Held in `failing_executors` and `two-full-disks-fail-job` |
| 25. Clocks | held | I: 14 steps of every clock |
| 26. No majority; old controllers | held | `two_lost_together`, `old_controllers` |
| 27. Never on one disk | held | `absent_holders`; `one-copy-on-four-workers` |
| 28. Three lost disks | held | `no_good_copy`, `absent_holders` |
| 29. Repair | held | G: deleted files were back within 4.3 s. `published_tables`; `dead-disk-is-never-repaired` |
| 30. `drain` | held | `drain`, `one_full_disk`; `drain-takes-table-down-to-one-copy` |
| 31. Killed drivers and executors | held | F: eight kills each of driver and executors. `failing_executors`. A batch job's sixth time was not tried |
| 32. Children end with their node | held | F: paused children, with SIGKILL and SIGTERM |
| 33. A bug fails one job; `resume` | **broken** | `reused-executor-keeps-last-jobs-memory`, `own-memory-bug-waits-after-a-drain`. Held in `buggy_jobs`; for `hostile_jobs` see C |
| 34. `--checkpoints` | held | `failed-job-cannot-be-backed-up-after-disk-loss`, `s3-late-delete-removes-saved-checkpoint`. Not tried under load |
| 35. Progress under constant faults | held | A, narrowly: the load once took 57 s of the 60 allowed. `two-flapping-workers-starve-job` |
| 36. Acknowledged updates survive | **broken** | `update-on-top-of-just-deleted-file-is-lost`, `touched-file-among-many-strands-serving-job`. Held in A, F, G and I |
| 37. An id counts once | held | A, I, `backups`; `java-update-ids-collide-on-surrogates`. Too few updates for ids to be forgotten |
| 38. Reads are never undone | held | A, I |
| 39. Refused means unchanged | held | A, I; `refused-update-counts-when-serving-job-ends`, `python-refused-run-starts-later` |
| 40. HTTP and Python calls | **broken** | `python-never-leaves-silent-controller`*, and one call in I, on overloaded cores |
| 41. A failed job keeps name and data | held | I |
| 42. Exit status | **broken** | `key-dash-h-prints-help`, `value-dash-dash-help-prints-help`, `glob-leaves-out-uncommitted-named-output`* |
| 43. `_SUCCESS` | **broken** | `commit-mixes-parts-copied-back-without-marker`. Held in A and `phases_on_hdfs` |
| 44. `--overwrite` keeps the old output | **broken** | `interrupted-generate-leaves-neither-output`. Held for jobs in `phases_on_hdfs` and `store_refuses` |
| 45. `--overwrite` spares other files | held | H; `overwrite-replaces-subdirectory-of-input` |
| 46. Two jobs never mix | **broken** | `commit-mixes-parts-copied-back-without-marker`. Held in `rival_jobs` and `phases_on_hdfs` |
| 47. `--attach` | held | H, I; `attach-succeeds-for-lost-table`, `long-job-is-forgotten-as-it-stops` |
| 48. `cancel` | held | A, I; `cancel-hangs-on-hung-output-store` |
| 49. Changed or damaged input | **broken** | `serving-job-on-vectors-misses-added-file`, `one-damaged-bit-gives-another-graph`*. Held in `changed_input` |
| 50. Bad records | held | H: 30 in each load, and 29 allowed fails the job. `loading_text`; `by-host-bad-records-differ` |
| 51. PageRank | held | A: plain PageRank, to 1e-9; `pagerank-start-revives-untrusted-pages`. The four options were not compared |
| 52. The other jobs | held | H: bfs, cdlp, lcc and wordcount against references, and harmonic against a calm run. Components and k-means were not compared, and paths only in one case |
| 53. Text ids | held | A, `loading_text`; `export-writes-line-breaks-of-ids` |
| 54. Saved graphs | held | Only `saved-graph-replaced-under-a-job` and `changes-cut-to-no-bytes-are-ignored`. No nights were compared with runs from scratch |
| 55. `import` | held | `damaged_graphs` |
| 56. Only tables must fit | **broken** | `garbage-counts-as-memory-in-use`. Held in `damaged_input_files` and `loading_in_passes` |
| 57. Tables that cannot fit | **broken** | `own-memory-bug-waits-after-a-drain`, `pagerank-start-fills-heap` |
| 58. Interrupted loads | held | `loading_text`, `loading_in_passes`, `damaged_input_files` |
| 59. A version is whole | held | A, `published_tables` |
| 60. No wrong row | held | A, `published_tables`; `java-client-reads-other-table-after-restore` |
| 61. Reads see the latest version | held | A; `published_tables`, at a deposed leader |
| 62. Tables survive | held | `published_tables` |
| 63. `REQUIRED` and `LATEST` | **broken** | `required-version-changes-during-first-load` |
| 64. How long old versions stay | **broken** | The same, with `DROP=1`. The 30 s and the hour were not tried |
| 65. A job's backup | held | A, `backups`; `backup-switches-to-later-job-of-the-name` |
| 66. A table's backup | held | A, `backups` |
| 67. Faults during a backup | **broken** | `store-outage-at-start-fails-backup`*. Held in A for faults of nodes |
| 68. Damaged backups | held | `backups`, for `restore` |
| 69. `restore` | held | A, `backups` |
| 70. Ids after a restore | held | `backups` |
| 71. Upgrades | held | Only `upgrade-strands-serving-job`. No upgrade ran under load |
| 72. No URL is lost | **broken** | `cut-off-gateway-deletes-later-urls`*. Held in A and J |
| 73. No URL comes back early | held | A; `frontier-repeat-undoes-later-completion` |
| 74. One lease | **broken** | `frontier-lease-ends-while-extension-waits`. Held in A |
| 75. Politeness | held | A; `frontier-delay-broken-by-late-checkpoint`, `frontier-answer-exceeds-max-urls-per-queue` |
| 76. A bad URL fails alone | **broken** | `frontier-bad-url-ends-the-stream`. Held in A |
| 77. Frontier calls in a recovery | held | J: one stream lasted through six faults. With no worker, calls failed after 60.0 s |
| 78. `ListURLs` | held | J: three listings, with six faults during them |
| 79. Gateways | held | J: 156 extreme requests and 2,400 unread calls ended no process |
| 80. `--order-by` | held | `ordered_frontier` |
| 81. Mutual TLS and roles | held | A: every port. `roles`; `debug-folder-beside-state-opens-debugger` |
| 82. Revocation | held | `revocation`, `renewal`; `revoke-leaves-http-connections-open` |
| 83. File modes | held | I; `cluster-directory-is-readable-by-everyone` |
| 84. Floods | held | Only `read-role-fails-serving-job-with-long-service-names`. In J, calls beside a flood of the frontier took up to 45 s on overloaded cores, against 2 s on 79020be4; that was not looked into |
| 85. Loopback only | held | I, `down_and_up` |
| 86. HDFS and S3 | held | `phases_on_hdfs`; `hdfs-checkpoint-is-saved-with-one-copy`, and two cases on a stand-in for S3. No NameNode failed over, and no DataNode fell silent |
| 87. YARN | held | K: a worker's, a controller's and all six containers were replaced, and `down` refused twice |
