# Time without a leader does not count as lost

Date: 2027-01-09. Status: open.

**Found by** an independent check of the dashboard, in a browser. After 20 s without a majority, the job was "back after 864 ms".

**Cause.** A job's clock goes on from its last event when a new leader takes over. Nothing records how long ago that was.

**Fix.** None yet. The new leader may have just started, so the length of the outage has to come from the workers or the other controllers. The date of the last event would count a serving job's idle time as lost.

**Test.** `CostOfFaultsTest.timeWithoutALeaderCountsAsLost`, which is expected to fail.
