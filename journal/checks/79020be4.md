# The independent check of 79020be4

**The check is partial, and one run failed on two time limits.** Of the 87 promises, 60 held, 2 were broken in that run, and 25 were not checked.
No update was lost or doubled, no read was stale, and no output was wrong.

Every node was its own process, on six cores of one machine, for half an hour. **The cases of the known bugs were not run here**, although they are what broke most promises on 13fc7636.
So "held" means only that the runs below did not break a promise. It does not show that a known bug is fixed.

## The runs

`check` is `verification/faults/check`, unchanged. `versions-and-frontier` is new, and is in [`client-checks`](../../verification/faults/client-checks/README.md). Two to four clusters shared the cores, which were nearly always busy.

| Run | Command | Outcome |
|---|---|---|
| A | `check PACKAGE DIR --faults 45 --clusters 1 --seed 9201 --only 9201` | **Failed** on `progress`, twice, and so stopped after 7 faults; see below |
| B | The same with `--faults 30`, beside one other cluster | Held. 34 faults of 21 kinds, 2,399 saved updates, 2,194 reads, 13,427 leases, 16 batch jobs, 27 versions, 9 restored backups |
| C | `check PACKAGE DIR --seed 9203 --only NAME`, once for each name | Held: `no_good_copy`, `absent_holders`, `two_lost_together`, `two_lost_in_turn`, `old_controllers`, `erased_controllers`, `restart_after_short_silence`, `drain`, `backups`, `one_full_disk`, `published_tables`, `spare_holders`, `down_and_up`, `store_refuses`, `changed_input`, `output_loses_power` |
| D | `versions-and-frontier PACKAGE integrations/python DIR 9204 versions` | **Stopped by an error in the script.** It gave every publishing job a new name, so its failed job was no longer among the 50 that a cluster remembers. Nothing was broken until then |
| E | The same, mended, with `9206 versions` | Held. 8 faults |
| F | The same with `9205 frontier` | Held. 7 faults |

Before D and F, each was started once and ended before any fault, because the script's Java did not compile. D to F kill, pause and erase nodes, but cut no network.
A seed fixes the workload and the faults, but not the timing. The other scenarios of `check`, HDFS, S3, YARN, an outside ZooKeeper and five controllers were not run.

## The failure in A

PageRank ran no round in the 45 s of a broken path between two workers. In the 60 s after that, the frontier leased no URL, although updates were still being saved.

Up to three clusters and an unrelated build's tests were sharing the cores, and heartbeats were up to 1.5 s late. A simple call to the frontier took 3 to 8 s.
On so slow a cluster `GetURLs` needs several such steps, as it did on 13fc7636, and the check's crawlers give up after 10 s.

With the same seed and less load (B), nothing was broken, but the load once took 52 s of the 60 allowed to move again. So A is put down to overload, although **that was not proved**.
There was no time to run this seed on 13fc7636, or on idle cores.

## The promises

A name is a scenario of C.

| Promise | Outcome | By what |
|---|---|---|
| 1. Updates merge once | held | A, B: the ledger |
| 2. Whole rounds | held | A, B: the ledger |
| 3. Saved means saved | held | A, B, `spare_holders` |
| 4. Recovery from the last checkpoint | held | A, B, `spare_holders` |
| 5. Identical results | held | A, B: PageRank and the ledger |
| 6. Error of a plain sum | not checked |  |
| 7. Never stale | held | A, B |
| 8. A fault costs only time | held | A, B: no job failed or gave a wrong output |
| 9. Old disks catch up | held | B: old, empty and corrupt disks |
| 10. Saved data is never lost | held | A, B, C |
| 11. Recompute rather than wait | held | `no_good_copy`. The 12 s and 33 s were not timed |
| 12. Stragglers | held | B, for progress beside slow and paused machines. Combining was not measured |
| 13. Quick checkpoints | not checked | It needs idle cores |
| 14. Workers may fail | held | A, B, E, F. The 3 s were not timed |
| 15. A worker is taken in again | not checked | Returned workers rejoined the cluster in every run, but their use by a running job was not judged |
| 16. Broken paths | **broken** | A, on overloaded cores: no round of PageRank in 45 s of a broken path. Held in B |
| 17. A standby takes over | held | B, E, F |
| 18. A paused leader evicts nobody | not checked |  |
| 19. Power loss | held | B, `down_and_up`, `published_tables` |
| 20. Any two disks | held | B, `published_tables`, `backups`, `spare_holders`. Two controllers' disks were not aimed at |
| 21. A controller's full disk | held | `one_full_disk`. Not tried without a majority |
| 22. A worker's bad disk | held | B, `one_full_disk`, `spare_holders` |
| 23. Too few writable disks | not checked |  |
| 24. Faulty machines | not checked |  |
| 25. Clocks | not checked |  |
| 26. No majority; old controllers | held | `two_lost_together`, `two_lost_in_turn`, `restart_after_short_silence`, `old_controllers`, `erased_controllers` |
| 27. Never on one disk | held | `absent_holders` |
| 28. Three lost disks | held | `no_good_copy`, `absent_holders` |
| 29. Repair | held | B, `published_tables`. Not timed, and no file was deleted under a live worker |
| 30. `drain` | held | `drain`, `one_full_disk`, `published_tables` |
| 31. Killed drivers and executors | held | B: a paused driver and a paused executor. Neither was killed alone |
| 32. Children end with their node | not checked |  |
| 33. A bug fails one job; `resume` | held | E, `store_refuses`. Memory was not tried |
| 34. `--checkpoints` | not checked |  |
| 35. Progress under constant faults | **broken** | A, on overloaded cores: no lease in the 60 s after a fault. Held in B |
| 36. Acknowledged updates survive | held | A, B, C |
| 37. An id counts once | held | A, B, `backups`. Too few updates for ids to be forgotten |
| 38. Reads are never undone | held | A, B |
| 39. Refused means unchanged | held | A, B |
| 40. HTTP and Python calls | held | B: repeated updates and submissions. E: some Python calls |
| 41. A failed job keeps name and data | held | `no_good_copy`, for its data. Nothing tried to take its name |
| 42. Exit status | held | A, B, `backups`, `changed_input` |
| 43. `_SUCCESS` | held | A, B, `output_loses_power` |
| 44. `--overwrite` keeps the old output | held | B, `store_refuses`. No leader was killed on purpose in a swap |
| 45. `--overwrite` spares other files | not checked |  |
| 46. Two jobs never mix | held | B, for workers that wake from a pause. No jobs competed for a directory |
| 47. `--attach` | not checked |  |
| 48. `cancel` | held | B: it stops the job and leaves no output. Freed files were not looked at |
| 49. Changed or damaged input | held | `changed_input`. Damaged input was not tried |
| 50. Bad records | not checked |  |
| 51. PageRank | held | A, B: plain PageRank, to 1e-9 |
| 52. The other jobs | not checked |  |
| 53. Text ids | held | A, B: every second PageRank |
| 54. Saved graphs | not checked |  |
| 55. `import` | not checked |  |
| 56. Only tables must fit | not checked |  |
| 57. Tables that cannot fit | not checked |  |
| 58. Interrupted loads | not checked | No fault was aimed at a load |
| 59. A version is whole | held | A, B, `published_tables` |
| 60. No wrong row | held | A, B, `published_tables` |
| 61. Reads see the latest version | held | A, B; `published_tables`, at a deposed leader |
| 62. Tables survive | held | `published_tables` |
| 63. `REQUIRED` and `LATEST` | held | E: 235 rounds of `REQUIRED` and 101 of `LATEST`, while 53 versions were published |
| 64. How long old versions stay | held | E: kept for a running job, a failed job and a reader, and unreadable 40 to 45 s after. The hour was not tried |
| 65. A job's backup | held | A, B, `backups` |
| 66. A table's backup | held | A, B, `backups` |
| 67. Faults during a backup | held | A, B. The 300 s were not tried |
| 68. Damaged backups | held | `backups`, for `restore` |
| 69. `restore` | held | B, `backups` |
| 70. Ids after a restore | held | `backups` |
| 71. Upgrades | not checked |  |
| 72. No URL is lost | held | A, B, F |
| 73. No URL comes back early | held | A, B |
| 74. One lease | held | A, B |
| 75. Politeness | held | A, B: delays and blocks. Limits were not judged |
| 76. A bad URL fails alone | held | A, B |
| 77. Frontier calls in a recovery | held | F: one stream lasted through six faults. With no worker, calls failed after 60.0 s, and later ones waited 25 s and succeeded |
| 78. `ListURLs` | held | F: three listings of over 40,000 URLs, with six faults during them |
| 79. Gateways | held | F: all three served. 156 extreme requests and 2,400 unread calls ended no process, and other calls took at most 2 s |
| 80. `--order-by` | not checked |  |
| 81. Mutual TLS and roles | held | A, B: every port, and forbidden requests over HTTP |
| 82. Revocation | not checked |  |
| 83. File modes | not checked | Only the credentials' modes were looked at; they were private |
| 84. Floods | not checked | Only the frontier was flooded, in F |
| 85. Loopback only | held | `down_and_up`, for `cluster up` alone |
| 86. HDFS and S3 | not checked |  |
| 87. YARN | not checked |  |
