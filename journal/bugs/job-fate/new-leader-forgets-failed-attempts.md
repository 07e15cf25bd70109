# A job that should fail went on trying while leaders kept changing

Date: 2027-01-09. Status: fixed.

An independent check of 356f5e24 took it from this journal, and the simulator confirmed it: a driver that always crashed was started for ever, if each leader saw fewer than three crashes.

**Cause.** The attempts since a job's last progress were only in the leader's memory.

**Fix.** The latest attempts that may be the job's own fault are recorded, with how far the job had got. Without that, a new leader would take the first round that it saw for progress. Progress and failure erase the entry, so `resume` starts afresh, and so does another build. The wait for an outage still begins anew under each leader.

**Test.** `JobFateTest.crashesUnderEarlierLeadersCountUntilAResume`, which was seen to fail without the fix. It replaces a test that killed the leader in the very instant of every second crash, so that no leader could have counted those. The new one restarts the leader after every crash, and requires exactly three.

**The first fix caused a bug,** which an independent check of it found (`failover-fails-job-for-machines-it-had-left-out`). A new leader counted the attempts, but tried the machines again that they had ruled out, and failed the job there. It now lays the same blame. `JobFateTest.newLeaderDoesWithoutTheMachinesWhoseFailuresItCounts` was seen to fail without that.

**Cost.** A write to the metadata store for each such attempt, and one at the next progress.
