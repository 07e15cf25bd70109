# An outage of the checkpoints' store doubled every count

Date: 2027-01-09. Status: fixed.

An independent check of 356f5e24 found it. The store of `--checkpoints` and `--output` was away for about 20 s during the output. All 49,038 lines of `wordcount` were wrong, with exit status 0. It also showed on 05501d78.

**Cause.** [The job restored the checkpoint that it had just given up](given-up-checkpoint-is-restored-under-round-0.md).

**Fix.** The same as there. The case holds with `wordcount` and with the ledger.

**Test.** `GivenUpCheckpointTest.jobStartsAgainOnEmptyTablesWheneverTheStoreReturns`. It was seen to fail without the fix.

**Cost.** None beyond that fix's. An outage of over 12 s during a recovery still costs a batch job its saved rounds, which the manual now says.
