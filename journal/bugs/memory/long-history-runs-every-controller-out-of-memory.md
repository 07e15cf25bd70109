# One job's history ran every controller out of memory

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of memory. A job read 240 MiB of aggregates, within its limit. Each leader with a heap of 1 GiB ended in turn, and a serving job stopped.

**Cause.** The limit was 256 MiB for each job, whatever the heap and the other jobs. Listings had none, and the 128 MiB for all records were checked only at a submission.

**Fix.** `RecordBudget` gives all records an eighth of the leader's heap, since it holds each byte four times, and more for a snapshot. A job's history and listing may take three quarters of what all else leaves. With a plain shared limit, a job that stopped just short of it would have failed the next small one, and its kept checkpoint would have refused every submission. A first version checked every byte of growth, and so failed a job of 88 MiB for the few bytes of a later round, after two others had come; growth is now checked in steps of 256 KiB. With a store, three jobs that held 103 MiB and two kills of the leader, no controller of 1 GiB ran out. The cost: with less than 2.7 GiB of heap, a job may see less than the former 256 MiB; with less than 1 GiB, the cluster holds less than 128 MiB of records.

**Test.** `RecordBudgetTest`, which fails without the fix, and the case of this name.
