# The customer's cluster

Date: 2027-01-10. Status: standing.

**The question.** The code since 8e82dd9b has run on 128 workers at most. On 500 to 1,000 machines of one core, does it rank 500M links on a fresh cluster in 25 s, and 40B through a death in 180 s?
Does a checkpoint take under half a round, and is the ledger exact through crashes, pauses and cuts? One machine cannot show what that many connections and uneven hosts cost.

**The answer.** On 496 workers, 61dbff0f took **29 s for the 500M links and 204 s for the 40B. Both goals are missed,** by 16% and 13%. A checkpoint of the large job took 0.35 of a round, and one of the small job 0.7 to 0.85.
The ledger was exact through nine crashes, pauses and cuts. **Nothing ran on 1,000:** starting that many would have left too little of the machines' budget for the runs.

```sh
kit/rig ... --seed 6212 run n rmat rmat crawl.parquet:40000M+death@480 ledger+chaos@240
```

These are single runs, in seconds, and each build had other VMs. The last two rows of each case are [from before](on-496-machines.md). The controllers had 4 cores for 61dbff0f, and 2 for ab0fbc26.

| Case | Build | Whole job | Load | Round | Checkpoint | Output | Leaving out slow workers |
|---|---|--:|--:|--:|--:|--:|--:|
| 500M `rmat` links, fresh | 61dbff0f | **28.9** | 11.5 | 0.32 | 0.28 | 2.9 | |
| | ab0fbc26 | 44.6 | 18.2 | 0.45 | 0.40 | 5.0 | 8.2 |
| | 356f5e24 | 46.3 | 21.1 | 0.41 | 0.30 | 5.9 | 2.5 |
| | 05501d78 | 33.8 | 14.0 | 0.40 | 0.36 | 4.7 | |
| The same, warm | 61dbff0f | **19.1** | 6.2 | 0.28 | 0.19 | 2.2 | |
| | ab0fbc26 | 33.0 | 12.7 | 0.40 | 0.25 | 3.2 | 8.2 |
| | 356f5e24 | 21.8 | 8.6 | 0.25 | 0.25 | 3.7 | |
| | 05501d78 | 17.5 | 5.3 | 0.28 | 0.25 | 1.7 | |
| 40B `crawl` links, a death | 61dbff0f | **204** | 44 | 3.64 | 1.28 | 13.0 | |
| | ab0fbc26 | Cancelled at 400, in its output | 87 | 4.80 | 1.72 | | 134 |
| | 356f5e24 | 294 | 71 | 4.28 | 1.25 | 8.8 | 22.5 |
| | 05501d78 | 221 | 55 | 3.83 | 1.21 | 10.5 | |

Every job that ended has the hash of the earlier builds: e79758b55d9f639a and 9f303150ffbcda6b. The death cost 28 s, of which the recovery was 8. The events are in [`bench/results/cluster`](../../bench/results/cluster).

## What the first run showed

ab0fbc26 left out slow workers one epoch after another, 78 in all. No run on 128 workers had shown that. [The price of a move](../decisions/slow-machines-among-hundreds.md) and [the fixed costs](../decisions/small-jobs-on-wide-clusters.md) changed because of it.
Those changes were timed only together, and the later VMs may have been quieter.

Between the two, e2a4563a ran on 248 VMs: 200 s for 20B links with a death, whose answer was not checked, and 40 s for the warm `rmat`. Its fresh `rmat` took 67 s, since two VMs got under 5% of a core and were taken for dead three times.

## What stands in the way

The rounds are 126 s of the 204. The median worker needs 55 s of them, half of it to send, and then waits for the last, from which its host takes more. The cores were idle for 48% of the job.
