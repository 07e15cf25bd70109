# On a slow cluster, every `GetURLs` took three round trips

Date: 2027-01-06. Status: fixed.

**Found by** [an independent check](../../checks/79020be4.md) on overloaded cores, where a call took 3 to 8 s and crawlers that give up after 10 s leased nothing for a minute.

**Cause.** Each call began with a grace of 500 ms, and needed two late answers to learn how slow the cluster was.

**Fix.** The gateway remembers its last two round trips that did not overlap. A call begins with twice the shorter one, up to 10 s.

**Test.** `SlowClusterTest.laterCallsOnASlowClusterTakeOneRoundTrip`.

**Cost.** When a slow spell ends, the first call still has the long grace, which lengthens its leases and its queues' delays once. **Affected:** no results.
