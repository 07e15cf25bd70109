# A drain that timed out said that the cluster did not answer

Date: 2027-01-09. Status: fixed.

**Found by** an independent check. The leader had answered all along that the worker was still needed.

**Cause.** The client had one message for every request that ran out of time after it was sent.

**Fix.** If the leader has said "not yet" within the last 4 s, the message says that it had not finished, and points to `status`. That holds for every request. The exit status is the same.

**Test.** `LeaderConnectionTest.drainThatTimesOutBlamesTheClusterOnlyIfThatHasFallenSilent`, seen to fail without the fix.
