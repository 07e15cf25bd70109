# A slow request was run again and again

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the leader's limits. One request kept the leader's loop busy for over 4 s. The client sent it again, so it was never answered, and other jobs stood still.

**Cause.** The leader ran every copy. The client also closed a connection that was silent for 4 s, and so lost each answer.

**Fix.** The leader drops a copy that comes over the same connection while the first is open or has been answered for good. Calls and submissions are left out, since their copies can get other answers, and so is any request during an outage of the store, which a client learns of by a copy. The client doubles its patience with the leader each time that it hangs up on a request. It probes the other controllers meanwhile, so a failover takes no longer.

**Test.** `RequestCopiesTest` and `LeaderConnectionTest.requestThatKeepsTheLeaderSilentForLongIsAnsweredInTheEnd`, which fail without the fix.
