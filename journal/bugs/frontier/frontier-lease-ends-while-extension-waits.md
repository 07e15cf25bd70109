# A lease could end while its extension waited

Date: 2027-01-06. Status: fixed.

**Found by** a tester of [the fix for slow crawlers](frontier-lease-runs-out-inside-gateway.md), as `frontier-lease-ends-while-extension-waits`; 13fc7636 has it too.
URLs waited in the gateway, the controller paused for longer than their term, and the crawler read them meanwhile. Another crawler then got the same URLs.

**Cause.** The gateway decided whether to drop queued URLs only once the extension had been answered, and HTTP/2 went on sending until then.

**Fix.** Each queued URL has a time by which it must leave, and only a confirmed extension moves that. A thread that never waits for the cluster resets the stream at that time.
Every lease has a second grace, so that there is time to ask for the extension.

**Tests.** `SlowClusterTest`: `unreadUrlsAreDroppedWhileTheirExtensionIsStillUnanswered` and `urlThatLeavesAtItsLastMomentHasItsWholeTermWithoutAnExtension`.

**Cost.** An abandoned lease of 5 s or more ends up to a second after its term, not half a second. A call whose extension is not confirmed in time ends with `CANCELLED`, and its URLs come back after their term. [A later fix](recovery-cancels-slow-crawlers-call.md) made that rare.

**Affected.** Pages may have been fetched twice.
