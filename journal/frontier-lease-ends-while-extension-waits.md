# A lease can end while its extension waits

Date: 2027-01-06. Status: open.

**Found by** a tester of [the fix for slow crawlers](frontier-lease-runs-out-inside-gateway.md), as `frontier-lease-ends-while-extension-waits`; 13fc7636 has it too.
URLs wait in the gateway, the controller pauses for longer than their term, and the crawler reads them meanwhile. Another crawler then gets the same URLs.

**Cause.** The gateway decides whether to drop queued URLs only once the extension has been answered, and HTTP/2 goes on sending until then.

**Not tried yet.** Dropping them when the grace ends would reset large answers to healthy crawlers, since the first grace is half a second. A longer first grace, shortened on delivery, should work.
