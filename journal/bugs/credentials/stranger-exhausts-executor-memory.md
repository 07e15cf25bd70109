# A stranger could exhaust an executor's memory

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `stranger-exhausts-executor-memory`. 4,000 unfinished TLS handshakes failed a serving job for lack of memory.

**Cause.** Only the number of handshakes was limited, to 4,096, and all that they held counted as the job's memory.

**Fix.** A peer may send 16 KiB before it is authenticated, at every node and executor. An executor keeps 256 handshakes. The frontier's port now also gives a handshake 15 s, not gRPC's 120.

**Tests.** `NettyNetworkTest`: `strangerIsDisconnectedAfterTooManyBytesOfHandshake` and `silentStrangersAreBoundedAndHoldUpNoNode`. For the other ports,
`HostileCrawlerTest.peerThatNeverEndsItsHandshakeIsDisconnectedAndHoldsUpNobody` and `DashboardTest.strangerHasADeadlineAndABoundOnBytesAndHoldsUpNobody`.

**Cost.** If over 256 peers dial one executor at once, some must dial again. **Affected:** nothing.
