# A slow cluster cut short the answer to a quick crawler

Date: 2027-01-06. Status: fixed.

**Found by** a developer, when `FrontierIT` got URLs of 19 queues of 50 on overloaded cores. That run kept no trace, so the cause below was shown only by the test.

**Cause.** `GetURLs` ends early if its crawler takes over a second to read a step. The time that the gateway waited for the cluster was counted too.

**Fix.** Only the time until the URLs have left counts. **Test:** `SlowClusterTest.slowClusterDoesNotCutShortTheAnswerToAQuickCrawler`.

**Cost:** none. **Affected:** no results; the next call got the other URLs.
