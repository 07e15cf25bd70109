# A crawler that answered no ping ran its gateway out of heap

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the clients' fixes, as `unanswered-pings-exhaust-gateway`. After a delete, a crawler sent small items one at a time and answered no HTTP/2 ping. A gateway with 512 MiB of heap died, which ended every crawler's streams.

**Cause.** [The fix that brought the pings](gateway-misses-that-crawler-left.md) gave each deferred batch a thread, a ping and a timer, which no limit counted. The items also used up the room that all streams share.

**Fix.** A stream has one ping under way at most. Its deferred items count towards their connection alone, and go back to the front of the stream once a ping has been answered.

**Test.** `UnansweredPingsTest`.

**Cost.** An item that is deferred while a ping is under way waits for that one and the next. This was not measured. **Affected:** nothing; no release had the bug.
