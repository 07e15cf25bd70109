# An HTTP body far over the limit looked like an outage

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the clients. With a body of 10 MB and the role `update`, Python tried again until its timeout, and did not raise `BadRequest`.

**Cause.** The controller answered 413 and closed the connection while the body was still coming. That reset it, so a client that sends everything before it reads saw only a broken connection.

**Fix.** The controller drops the rest of the body. It closes the connection once nothing has come for 2 s, or after a minute at most.

**Tests.** `HttpConnectionTest.bodyThatIsTooLargeIsDroppedForAsLongAsItComesButNotForEver`, and Python's `test_body_far_over_the_limit_is_a_bad_request`.

**Cost.** A client that waits for the connection to close after a 413 waits 2 s. **Affected:** no results.
