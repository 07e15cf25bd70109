# A busy machine still cancelled a slow crawler's call

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24, as `busy-machine-cancels-slow-crawlers-call`. [`slow-disk-cancels-slow-crawlers-call`](slow-disk-cancels-slow-crawlers-call.md) showed its bug again in 4 of 5 runs on busy cores.

**Cause.** By the code, the lease, the queueing of its URLs, a wait of 100 ms and the extension all had to fit in two graces. A lease that only just met its grace left too little.

**Fix.** Once a call has over 1 MiB, which is what clients take unread, its leases get their extension before any of their URLs is queued. The case then held in 3 of 3 runs, with three clusters on four cores. [A later fix](stall-cancels-call-with-a-small-window.md) covers clients with a smaller window.

**Test.** `SlowClusterTest.answerTooLargeToLeaveAtOnceMayWaitWithoutAskingTheCluster`. It failed without the fix.

**Cost.** Such a call fetches one answer twice, and gives its extensions back in further round trips. After a recovery, or if its gateway dies, its leases run for their term and their extension.
