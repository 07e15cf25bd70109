# Controllers waited in silence once a user's ensemble was erased under them

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the operator's tools. No controller led, and no log said why.

**Cause.** A server refuses a client that has seen a later transaction than it has. The client then tries for ever, and its session never counts as expired.

**Fix.** A controller whose session for the election has had no answer for 10 s logs that, and opens a new one. The leader then finds that the workers have seen more than the store has, and says so.

**Test.** `LeadershipTest.seatIsTakenAgainOnAnEnsembleThatWasErased`.

**Cost.** None. **Affected:** no data or result.
