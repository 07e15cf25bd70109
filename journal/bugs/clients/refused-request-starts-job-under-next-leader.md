# A copy of a refused request could start the job under the next leader

Date: 2027-01-09. Status: fixed.

**Found by** reading the code, and then shown in the simulator. A client hears that its job was refused, and so that nothing has changed. The cause goes away, the leader changes, and a late copy of the request starts the job.

**Cause.** Refusals were only in the leader's memory.

**Fix.** The last 200 are recorded with the metadata, each with the first 500 characters of its message, before the client hears of it.

**Test.** `RetriesTest.copyOfARefusedRequestIsRefusedThoughTheCauseHasGone`, whose part about the next leader failed without the fix.

**Cost.** One more write for a refused submission or resume, and a new stored record.
