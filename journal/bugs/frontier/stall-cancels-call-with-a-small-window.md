# A stall cancelled the call of a slow crawler with a small window

Date: 2027-01-09. Status: fixed.

**Found by** reading [the fix for large answers](busy-machine-cancels-slow-crawlers-call.md), which left it as a known issue. A crawler with an HTTP/2 window of 64 KiB read slowly, the cluster stalled for a second, and the call ended with `CANCELLED`.

**Cause.** The gateway assumed that every client takes 1 MiB unread, and so queued that much before its leases were extended. It also counted characters, not bytes.

**Fix.** It follows the window that the client announces in its settings. An answer that exceeds it gets its extension before any URL is queued, so a stall makes the call wait. No URL leaves later than it could before, relative to its lease.

**Tests.** `SlowClusterTest.callOfACrawlerWithASmallWindowOutlastsAStall` failed without the fix. `unreadUrlsAreDroppedWhileTheirExtensionIsStillUnanswered` used a small window to keep URLs in the gateway. It now blocks the connection, and demands the same.

**Cost.** For such a client, an answer over its window takes a second round trip, and a third to give the extension back. After a recovery its leases run for their term and their extension.

**What stays.** If a connection does not take what its window has room for, as when its network hangs, and the cluster stalls in the same second, the call is reset. Sending those URLs later could give two crawlers one lease,
and HTTP/2 cannot take back part of an answer. Extending every lease in advance would add a round to each call, and withhold all leased URLs for at least 30 s more after each recovery.
