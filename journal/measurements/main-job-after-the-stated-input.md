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
The parsing loop gained one comparison for each line.
