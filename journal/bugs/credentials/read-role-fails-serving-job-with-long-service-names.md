# A reader could fail a serving job with long names

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `read-role-fails-serving-job-with-long-service-names`. Reads of tables with names of 15 MiB failed the job, or ended the leader.

**Cause.** A request's names were neither bounded nor counted against the client's limit.

**Fix.** `OpenRequests` refuses any request with a name of over 512 characters, so the 4 KiB that each call counts cover its names. Two more guards keep one request from ending a controller:
an answer that outgrows a frame, and an exception while the leader takes a request, are each reported to that client as an unknown outcome.

**Tests.** `OpenRequestsTest.requestsWithLongNamesAreNotTaken` and `ControllerNodeTest`. No request is known to throw, so that guard has no test.

**Cost.** A service or served table with a longer name cannot be called. **Affected:** nothing.
