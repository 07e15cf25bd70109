# A process could die at its start, while two threads set up logging

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `process-dies-at-start-in-logger-race`. On a saturated machine a node, an executor or a command now and then ended with "Delegate logger cannot be null at this state".

**Cause.** The main thread and those of `Warmup` were the first to use SLF4J at once, which it does not always survive.

**Fix.** `Logs` has SLF4J set itself up before any other thread is started, in drivers too.

**Test.** `LogsTest.loggingIsSetUpByOneThread`.

**Cost.** That work no longer overlaps with loading TLS; not measured. No data or result was affected.
