# A commit never finished on a store that throttles

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the stores. A store granted 60 requests a second, and answered others with SlowDown. A commit moved 44 of 600 parts in nine minutes.

**Cause.** The first burst used up the SDK's budget for retries, so every later SlowDown was final, and each new attempt began with the same burst.

**Fix.** The SDK's circuit breaker is off, and pauses grow to 4 s. A request that runs out of attempts begins again for up to two minutes, while the bucket grants others. The cost: in an outage each request fails only after its eight attempts, about 5 s, where all but the first few failed at once.

**Test.** `S3FilesTest.burstOfRefusalsToSlowDownFailsNoMove`, which fails without the fix, and the case of this name.
