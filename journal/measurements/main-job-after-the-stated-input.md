# The main job after the new rules for input and safety

Date: 2027-01-10. Status: standing.

Did binding the input, checking outputs and keeping the records in a store slow the main job? Three runs of each build in turn, on an otherwise idle machine of 32 cores:

    STORE=1 WORKERS=24 MEMORY=3g SLICES=280 FILES=192 PARTITIONS=192 bench/churn/width PACKAGE SCRATCH 7

That is 500M links between 116M URLs, from zstd rows to Parquet. The store is the job's, so the records were not copied. All six outputs have the hash 465eb7c61f163376.

| | 8e82dd9b | a2926988 |
|---|--:|--:|
| Seconds | 48.2, 36.3, 33.2 | 36.0, 35.8, 36.5 |
| Threads' seconds in the scan | 301, 216, 162 | 206, 206, 219 |
| Core-seconds for a billion links | 1,785, 1,433, 1,273 | 1,361, 1,342, 1,400 |

The medians are level. The first run lost much time to its host. The old build's last scan was a quarter quicker than any of the new one's, and three runs cannot tell whether that is chance.
The runs below show no such gap.

## At a large cluster's width

    bench/churn/width PACKAGE SCRATCH 7

That is 729M links in 3,072 files, on 24 workers of 900 MB, with 2,048 partitions. All six outputs have the hash e29d62b6696be786.

| | 8e82dd9b | 17ecaf7f |
|---|--:|--:|
| Seconds | 62.0, 52.2, 49.4 | 53.5, 50.1, 51.7 |
| Of those, the load | 41.6, 34.9, 31.9 | 35.8, 33.1, 32.3 |
| Threads' seconds in the scan | 387, 335, 296 | 337, 311, 305 |

The counts are alike in both builds. The merge fetches 726,000 blocks of 6.7 KiB, and building the partitions 1,967,000 of 2.9 KiB. The target's were 5.6 and 3 KiB, so one machine does show its small blocks.
It does not show its waiting: the mean worker is idle for 15 to 19% of the time, against 45%. And the scan has 891 tasks, where the target had 17,000 runs.
