# A late checkpoint broke a queue's delay

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `frontier-delay-broken-by-late-checkpoint`. While a checkpoint was late, a queue was leased again after each delay, and all those answers then reached their crawlers together.

**Cause.** A gateway renews a lease whose answer came late. The renewal gave the URLs again without asking whether another answer had taken from their queue meanwhile.

**Fix.** A queue remembers the token of its latest answer. A renewal keeps a URL only if that token is its own, or the delay is over. Otherwise the URL is due again.
A mere copy of a command takes nothing back, since its answer may have been delivered. When two answers have met so, the queue gives no more until its leases end, or on a slow cluster each answer would displace the last.

**Tests.** `SlowClusterTest`: `lateAnswerIsNotRenewedWithinAnotherAnswersDelay`, `copyOfALeaseThatWasDeliveredFreesNoUrl` and `lateAnswersDoNotDisplaceEachOtherForEver`.

**Cost.** A `GetURLs` that waits out a recovery may return fewer URLs, and a contested queue can pause for one term. **Affected:** no stored data.
