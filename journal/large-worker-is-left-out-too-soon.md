# A large worker that lagged was left out as readily as a small one

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code.

**Cause.** A job counts its waiting for a slow worker only beyond what doing without that worker would cost. It took that cost for an equal share, so it could drop a worker that still did more than all the others.

**Fix.** The share is that of the worker's threads, if that is larger. Nothing changes for equal workers.

**Test.** `JobHealthTest.largeWorkerIsKeptWhileItDoesMoreThanTheOthersWouldGain`.

**Cost:** a large worker that is very slow is left out later, which was not measured. **Affected:** no results.
