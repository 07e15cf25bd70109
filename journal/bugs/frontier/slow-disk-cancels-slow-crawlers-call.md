# A slow disk cancelled a slow crawler's call, and an ended call kept its extension

Date: 2027-01-06. Status: fixed.

**Found by** a tester of [the fix that caused both](recovery-cancels-slow-crawlers-call.md), as `slow-disk-cancels-slow-crawlers-call` and `cancelled-call-keeps-its-extension`. No release has them.

**Cause.** A large answer takes several round trips, and each then had its own extension, all within the first one's second. A call that ended among those gave nothing back, so a term of 5 s lasted 35 s.

**Fix.** No further URLs are leased while some wait for the crawler, so one extension is enough. It is given back however the call ends.

**Test.** `SlowClusterTest.slowCrawlerCostsOneExtensionWhichIsGivenBackEvenIfItsAnswerIsLost`.

**Cost.** A slow crawler gets fewer URLs in each answer.
