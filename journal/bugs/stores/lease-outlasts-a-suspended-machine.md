# The read lease outlasted a suspended machine

Date: 2027-01-10. Status: fixed.

**Found by** a review of the design. Controllers that slept through `--from-store` woke with their lease, and answered stale reads. The simulator showed it; no real machine was suspended.

**Cause.** The lease ran by the steady clock, which stands still during a suspension.

**Fix.** Whatever the date jumps ahead of that clock counts too. A virtual machine in which both stand still cannot be told.

**Cost.** A date that is set ahead during an outage of the store ends reads sooner.

**Tests.** `RecordHistoriesTest.leaseRunsOutWhileItsMachineIsSuspended`.
