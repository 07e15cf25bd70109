# One request that never ended stopped the records for good

Date: 2027-01-10. Status: fixed.

**Found by** a review of the design, and confirmed in the simulator. After one call to the store hung, no update was acknowledged again, though the store answered all later calls.

**Cause.** Requests for the records run one at a time, and had no limit of their own. One that threw an `Error` never ended either.

**Fix.** A request is interrupted after 60 s and counts as failed, so a new log begins. The limit doubles until one succeeds, so a large snapshot gets through a slow link. The call may go on, so all that it can change belongs to its own log.

**Test.** `StoredRecordsTest.requestThatNeverReturnsIsGivenUp`, which fails without the fix.
