# A paused gateway handed out URLs whose leases had ended

Date: 2027-01-10. Status: open, and narrowed.

**Found by** an independent check of the clients, on 0.4.0. A standby's gateway was paused for three terms while it passed on an answer. It then sent 98 to 532 of that answer's URLs, which another crawler got at the same moment.

**Cause.** The time by which a URL must leave was checked only for those that had to wait for their crawler.

**Fix.** It is checked before each URL. Once it has passed, the gateway has the leases extended, and leaves out the URLs of each partition that no longer has them. Dropping them all was rejected: on a merely busy gateway their queues would rest for a whole term.

That alone did not help the case, whose 203 late URLs were already queued for the connection's thread. A reset would be queued behind them. So the connection is closed if it is about to flush while such URLs are queued. 

**What remains.** The case still fails in most runs, with exactly 128 URLs, which is what gRPC flushes at a time. A log showed the check to fire at the first flush after the pause, and no later URL to leave. So the pause probably falls between the check and the write to the socket; that was not traced. No check can close that gap, as none can stop a network from holding an answer, but fewer URLs could be in it. Checking at each write and not at the flush gave the same.

**Test.** `PausedGatewayTest` for the part that is fixed. The case of this name is expected to fail.

**Cost.** A round trip for an answer that takes over a second to pass on. Such a pause may close a crawler's connection. **Affected:** a URL could be fetched twice at once after a gateway's pause of over a term.
