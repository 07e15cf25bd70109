# A short stall cancelled the call of a crawler that was still reading

Date: 2027-01-06. Status: fixed.

**Found by** a tester of [the fix that drops late URLs](frontier-lease-ends-while-extension-waits.md), which caused it, as `recovery-cancels-slow-crawlers-call`. No release has it.

**Cause.** Leases were extended every half second, so any stall of a second ended the call.

**Fix.** URLs that have not left within 100 ms get one extension, for as long as they may wait. What is left of it is given back when they have left or are dropped.

**Test.** `SlowClusterTest.slowCrawlerNeedsTheClusterOnlyOnceAndSoOutlastsItsStalls`.

**Cost.** A stall that begins before that one extension is saved still cancels the call, if its URLs are unread a second later; otherwise two crawlers could get them.
Giving back is not saved, so after a recovery such a lease runs for its term and its extension.
