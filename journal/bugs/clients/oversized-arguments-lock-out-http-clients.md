# Oversized arguments locked other HTTP clients out

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of limits and credentials, as `oversized-arguments-lock-out-http-clients`. A job with 32 MiB of arguments got no answer for minutes, and others got 429.

**Cause.** Only the leader checked the limit of 256 KiB, after each argument had been [looked at as a path](where-with-many-urls-fills-controllers-heap.md). Meanwhile the request [held more than the whole quota](large-jar-over-http-refuses-other-clients.md).

**Fix.** Clients apply the leader's check, `SubmissionSize`, before they look at any path.

**Test.** `HttpApiIT.oversizedArgumentsAreRefusedBeforeTheyAreTakenForPaths`, which was not run without the fix. The case holds.
