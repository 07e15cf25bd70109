# The independent check of f39f1916

**The check failed.** Of the 87 promises, 7 were broken, 53 held, and 27 were not checked.

Every node was its own process, on seven cores of one machine, for 24 minutes. Under random faults and load, no update was lost or doubled, no read was stale, and no output was wrong.
One fix proved incomplete, which breaks promise 20. The same fix brought a regression that lies outside the promises. The other promises were broken by known issues.
"Held" means only that these runs did not break it, and many were checked narrowly. **The known issues that have only a JUnit test were not tried, and they break further promises.** Later commits were not tested.

## The two finds

**`two-lost-machines-wait-for-old-names` still shows.** Two machines, each with a controller and a worker without `--name`, come back empty. If the third leads and they return at once, the cluster waits for an operator. No data is lost.
It showed in 3 of 3 runs. It held once each when the survivor was a standby, when the two came back 10 s later, and with `--name`.
The likely cause is that the old leader leads for two more seconds, so the new workers hear from it, and `Roster.speaksFor` no longer takes them for new.

**`unknown-controller-address-stops-every-leader`** came with 342a4fc3. If the records name a controller's address that is not in a leader's `cluster.properties`, that leader exits with "this cluster's controllers have ids 0 to 2, not -1", and so does the next.
It showed in 2 of 2 runs with one address changed. It held with the address unchanged, and on a984cfef. The documents say that addresses cannot change, so no promise is counted as broken.
But it keeps `cut-off-gateway-deletes-later-urls` from being set up, since that case gives one controller a proxy's addresses.

## The runs

`check` is `verification/faults/check`, unchanged, and the package had its start-up caches. These are all the runs.
A had five cores, and one case at a time the other two. After it, the scenarios had four, and two to four cases shared three. Where it was measured, from then on, the cores were 20 to 80% busy.

| Run | Command | Outcome |
|---|---|---|
| A | `check PACKAGE DIR --faults 40 --clusters 1 --seed 14201 --only 14201` | Held. 43 faults of 23 kinds, 4,208 saved updates, 3,878 reads, 16,432 leases, 18 batch jobs, 37 versions, 10 restored backups. All moved again within 34 s |
| B | `check PACKAGE DIR --seed 14202 --s3 JARS --only NAME`, once for each name | Held: `missing_mount`, `two_controller_disks`, `errors_in_commits`, `interrupts_in_commits`, `stale_repeats`, `old_controllers`, `erased_controllers`, `two_lost_together`, `ordered_frontier`, `rival_jobs`, `loading_numbers` (which failed on a984cfef), `uneven_boot`, `two_lost_in_turn` |
| C | The cases of fixed bugs that broke promises on a984cfef | **All ten held:** `reused-address-stands-in-for-witness`, `kubernetes-budget-evicts-second-controller`, `s3-stray-404-drops-input`, `file-named-like-the-glob-hides-matches`, `parquet-lz4-large-page-is-called-damaged`, `crc-file-is-ignored-for-zstd`, `loaded-event-counts-no-bad-records`, `many-seeds-fill-heap`, `frontier-bad-url-ends-the-stream`, `frontier-filter-stalls-all-crawlers`. An eleventh, `going-back-strands-serving-job-on-touched-input`, passes only because the stored formats now differ |
| D | More cases of fixed bugs | Held: `leader-makes-checkpoint-directory-under-missing-mount`, `leader-without-mount-fails-job`, `late-mount-fails-job-that-has-not-loaded`, `run-gives-up-while-leader-waits-for-mount`, `unsaved-serving-job-cannot-be-resumed`, `cancel-leaves-checkpoints-if-worker-lacks-mount`, `mistyped-glob-passes-for-missing-mount`, `commit-mixes-parts-copied-back-without-marker`, `new-file-times-give-up-a-failed-commit`, `forgotten-commit-mixes-restored-output`, `backup-copied-over-controllers-undoes-update`, `s3-no-such-bucket-drops-input`, `frontier-lease-ends-while-extension-waits`, `unanswered-pings-exhaust-gateway`, `unlisted-witness-is-never-asked-again`, `slow-disk-cancels-slow-crawlers-call` |
| E | `two-lost-machines-wait-for-old-names` twice, and four variants | **Showed**; see above |
| F | `cut-off-gateway-deletes-later-urls` twice, and four runs of the new case | **No verdict** for the former; see above |
| G | Four cases of known issues | **All showed:** `publishing-waits-for-a-left-out-full-disk`, `damaged-bit-without-checksum-goes-unnoticed`, `upgrade-drops-forgotten-commit`, `deleted-checkpoint-directory-evicts-healthy-workers` |
| H | A start on the commit before, 342a4fc3 | **No verdict** for the main run and `s3-stray-404-drops-input`, which were stopped after a minute to take the newer commit. Five cases ended as in C and G |
| I | As B, with `phases_on_s3` | **No verdict.** It was stopped after 147 s, when the time for this check was up |

Not run: the other scenarios, among them `steered_frontier`, `large_answers`, `outside_record_and_checkpoints` and all on HDFS; the scripts in `client-checks`; and most cases of fixed bugs.

## The promises

| Promises | Outcome | By what |
|---|---|---|
| 20 | **broken** | `two-lost-machines-wait-for-old-names`: it needs an operator, but nothing is lost. Held in A, `two_controller_disks` and `reused-address-stands-in-for-witness` |
| 8, 24 | **broken** | `publishing-waits-for-a-left-out-full-disk`, whose case names both. 8 held in A and B |
| 11 | **broken** | `deleted-checkpoint-directory-evicts-healthy-workers`: 15 s, and a healthy worker was left out |
| 44, 71 | **broken** | `upgrade-drops-forgotten-commit`. Without an upgrade, 44 held in A, B and D |
| 49 | **broken** | `damaged-bit-without-checksum-goes-unnoticed`. Held in `crc-file-is-ignored-for-zstd` |
| 1, 2, 3, 4, 5, 7, 9, 10, 36, 38 | held | A; `reused-address-stands-in-for-witness`, `backup-copied-over-controllers-undoes-update` |
| 14, 16, 17, 18, 19, 31, 35 | held | A; for 17 also `kubernetes-budget-evicts-second-controller`. The times of noticing were not measured |
| 21, 22, 29 | held | A: single full, slow and hung disks, and copies made again. What `status` says and the times were not checked |
| 26 | held | `old_controllers`, `erased_controllers`, `two_lost_together` |
| 33, 34 | held | Only `unsaved-serving-job-cannot-be-resumed` and `leader-makes-checkpoint-directory-under-missing-mount` |
| 37, 39 | held | A, `stale_repeats` |
| 40 | held | A, over HTTP. Python was not tried |
| 42, 43, 46, 48 | held | A, C, D, `rival_jobs`, `errors_in_commits`, `interrupts_in_commits` |
| 50, 58 | held | `loading_numbers`, `loaded-event-counts-no-bad-records` |
| 51, 53 | held | A: plain PageRank and text ids only |
| 57 | held | Only `many-seeds-fill-heap`, whose job now fits |
| 59, 60, 61, 62, 65, 66, 67, 69 | held | A |
| 72, 73, 74, 75, 76 | held | A, `stale_repeats`, `frontier-lease-ends-while-extension-waits`, `frontier-bad-url-ends-the-stream`. For 72, see F |
| 79, 84 | held | Only `frontier-filter-stalls-all-crawlers` and `unanswered-pings-exhaust-gateway` |
| 80 | held | `ordered_frontier` |
| 81 | held | A: 46 ports and 117 forbidden requests |
| 86 | held | On S3 only: `s3-stray-404-drops-input`, `s3-no-such-bucket-drops-input` |
| 13 | not checked | Still a known issue, so presumably broken |
| 6, 12, 15, 23, 25, 27, 28, 30, 32, 41, 45, 47, 52, 54, 55, 56, 63, 64, 68, 70, 77, 78, 82, 83, 85, 87 | not checked | |
