# Time without a leader does not count as lost

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the dashboard, in a browser. After 20 s without a majority, the job was "back after 864 ms".

**Cause.** A job's clock goes on from its last event when a new leader takes over. Nothing records how long ago that was.

**Fix and tests.** See [the entry on `lost_seconds`](../job-fate/lost-seconds-leave-out-outages-and-repeated-loading.md).
