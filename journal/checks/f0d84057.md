# The independent check of f0d84057

**The check failed.** Of the 87 promises, 16 were broken, 47 held, and 24 were not checked.

Every node was its own process, on ten cores of one machine, for half an hour. Under random faults and load, no update was lost or doubled, no read was stale, and no output was wrong.
**It found no new bug.** The promises were broken by known issues, by four bugs that other testers had found, and by one missed time limit. Another scenario failed on cores that the checker had overloaded by mistake. "Held" means only that these runs did not break it, and many were checked narrowly.

## The runs

`check` is `verification/faults/check`, unchanged. The other scripts are in [`client-checks`](../../verification/faults/client-checks/README.md). These are all the runs.
A to D each had five cores, which they kept nearly full, on a machine with a load average of 140 to 185. From E on, one case at a time shared the cores.

| Run | Command | Outcome |
|---|---|---|
| A | `check PACKAGE DIR --faults 30 --clusters 1 --seed 9411 --only 9411` | Held. 31 faults of 19 kinds, 3,317 saved updates, 3,050 reads, 14,459 leases, 16 batch jobs, 29 versions, 11 restored backups. All moved again within 40 s |
| B | `check PACKAGE DIR --seed 9412 --only five_controllers` | Held. 22 faults, 2,744 saved updates, 26 batch jobs. All moved again within 44 s |
| C | The same with `outside_record_and_checkpoints` | **Failed** `progress` once; see below. The rest held: 18 faults, including the loss of every node's disk, 2,544 saved updates, 18 batch jobs |
| D | The same with `hostile_jobs` | Held, with every time limit. It had failed on 33b22c0c, on fewer cores |
| E | The same with `phases_on_hdfs` | Held. 12 faults. Every job ended while its leader or worker was still paused, which is now required |
| F | The same with `steered_frontier` | **Failed** on two time limits, while L overloaded the cores; see below |
| G | `BULK=1 CLOCKS=1 clients-under-faults PACKAGE integrations/python DIR 9413 150` | Held. 12 faults, 17 steps of every clock, and 1,190 checks of calls. It had failed on 33b22c0c |
| H | `versions-and-frontier PACKAGE integrations/python DIR 9414 frontier` | Held. 7 faults |
| I | Four of the five cases in `verification/cases/open` | **All showed.** `checkpoint-takes-longer-than-a-round` needs six idle cores, and was not run |
| J | Four new cases by other testers, once each, marked * below | **All showed.** The next commit, 91f42585, has fixes for the first two in the table, which were not tested here |
| K | Cases of bugs that were fixed since 33b22c0c | **All four held:** `required-version-changes-during-first-load`, `leader-without-mount-fails-job`, `update-on-top-of-just-deleted-file-is-lost`, `cut-off-gateway-deletes-later-urls` |
| L | `failed-candidacy-leaves-no-leader`, also a fixed one | **No verdict.** It was stopped after 240 s, where the project's runner allows 600. Its busy loops overloaded F and G meanwhile |
| M | F again, once, alone on all ten cores, as a control | It held, through 11 power losses |

Not run: `phases_on_files`, `phases_on_s3`, `steadily_slow_worker` (which failed on 33b22c0c), `ordered_frontier`, `large_answers`, the other scenarios, and most cases of fixed bugs. Nothing ran on the build before.

## The failure in C

A components job finished no round for 72 s after a storm of faults, of which about 3 s had a fault in force. The limit is 60 s. The job later ended with the right output.
It was recovering from that storm when every worker's disk was erased, and it had only just recovered from that when every node's disk was erased. The check waits for the main load between episodes, but not for this job.
The last two recoveries took 27 and 28 s, while 30 new executors started on five cores. Twice the next fault came within two seconds of a recovery, before the first round.
So the faults left no time for a recovery and a round, which promise 35 requires, and it is counted as broken only because the check's limit was missed.
The slow recoveries look like [the known ones on starved cores](33b22c0c.md), but **no run on more cores proved that**.

One more thing was seen there. The `cost` that k-means reports for a round differed in its last digit when the round was repeated after a recovery. It is a plain sum, and the outputs were identical.

## The failure in F

After the second power loss a job took 93.5 s to recover and did not end within 180 s, and one question to the frontier went unanswered. No answer was wrong.
L had started 20 busy loops on the same ten cores soon after that power loss, which the checker had not foreseen. Both failures fell within its four minutes. The nine power losses after it ended broke nothing.
So F is put down to that overload, and no promise is counted as broken for it. M is the control.

## The promises

| Promises | Outcome | By what |
|---|---|---|
| 3, 10, 36, 86 | **broken** | `emptied-s3-prefix-passes-for-missing-mount`*: an acknowledged update is lost. Held in A to C and G, and for HDFS in E |
| 9, 20, 38 | **broken** | `backup-copied-over-controllers-undoes-update`*: a read lacks an acknowledged update, with exit 0. Held in A, B and G |
| 8, 15, 19 | **broken** | `worker-without-mount-fails-job-on-saved-graph`*. Held in A to C |
| 33 | **broken** | `garbage-of-two-threads-kills-job`*. Held in D and G |
| 24 | **broken** | `publishing-waits-for-a-left-out-full-disk` |
| 35 | **broken** | The time limit in C. Held in A and B |
| 49 | **broken** | `damaged-bit-without-checksum-goes-unnoticed` |
| 57 | **broken** | `many-seeds-fill-heap` |
| 76 | **broken** | `frontier-bad-url-ends-the-stream` |
| 1, 2, 4, 5, 7 | held | A to C |
| 14, 16, 17, 18 | held | A to C, E. The times of noticing were not measured, and see L for 17 |
| 21, 22, 29 | held | A to C: single full, slow and hung disks, and copies made again. What `status` says and the times were not checked |
| 25, 31 | held | G: clocks, and killed executors |
| 34 | held | C, on a directory. For S3 see the first row |
| 37, 39, 40, 41, 42, 47, 48 | held | G, and A for some |
| 43, 44, 46 | held | A to C, E. No two jobs competed for an output at once |
| 51, 52, 53 | held | A to C: plain PageRank, text ids, k-means, components and paths only |
| 59, 60, 61, 62 | held | A, G |
| 63 | held | Only `required-version-changes-during-first-load` |
| 65, 66, 67, 69 | held | A |
| 72, 73, 74, 75 | held | A to D, H; `cut-off-gateway-deletes-later-urls` |
| 81, 83, 85 | held | A, G |
| 77, 78, 79 | held | H. For the unanswered call in F, see above |
| 13 | not checked | Still a known issue, so presumably broken |
| 6, 11, 12, 23, 26, 27, 28, 30, 32, 45, 50, 54, 55, 56, 58, 64, 68, 70, 71, 80, 82, 84, 87 | not checked | 12 and 23 were broken on 33b22c0c, as were 56 and 64 |
