# A brief leader hid an outage of the whole cluster

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of [the fix for such outages](lost-seconds-leave-out-outages-and-repeated-loading.md). All nodes were down for 20 s, and the controller restarted once more before the worker was back. `lost_seconds` left out the 20 s.

**Cause.** The outage ran from the last page of events, even if its writer never ran the job. That date was also ignored once a worker had timed any later gap.

**Fix.** Until the job runs, a page's date is set back by the outage that is still to be counted. The date is used unless a worker has timed the first gap.

**Test.** `CostOfFaultsTest.wholeOutageCountsOnceThoughTheNextLeaderDiesAlone` and `wholeOutageCountsOnceThoughWorkersHaveTimedALaterOne`, seen to fail without the fix, and the case of this name.

**Cost.** None known.
