# A job started again on the tables of the checkpoint that it had given up

Date: 2027-01-09. Status: fixed.

An independent check of 356f5e24 found it. Three of four workers paused for 15 s. The job reported `checkpoint_lost` and ran its program from round 0, but restored the old tables from the holders that had returned. `pagerank --seeds` was off by 0.76 in total, with exit status 0. 05501d78 has the same code.

**Cause.** `JobMetadata.checkpoint` was cleared at once, and `Dataset.recorded` only when the erasure was durable. Every other change of the manifest held the next epoch back, but this one did not. That epoch took its history from the first and its files from the second.

**Fix.** [An epoch starts from one record](../../decisions/one-record-for-an-epoch.md). The erasure is one of the dataset's pending writes. The round, the history and the files come from one manifest, and the job stops before its first round if the record names another.

**Test.** `GivenUpCheckpointTest.jobStartsAgainOnEmptyTablesWheneverTheStoreReturns`; without the fix it failed when the store returned at once. `PlantedBugsTest` lets an epoch begin during the erasure, and `EpochsStartFromOneRecord` catches that in the 24th seed.

On real processes of 25a9d41d the files returned at six moments: 0 and 11 s after the first fault, and 0, 0.3, 2 and 8 s after `checkpoint_lost`.
The ledger, `wordcount` and PageRank with seeds lost their store (`store-outage-doubles-word-counts`, with `JOB` and `RETURN`), and PageRank with seeds also three paused workers. All 24 results were right.

**Cost.** The recovery waits for one write to the metadata store.
