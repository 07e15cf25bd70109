# A Python request that needed over 15 s never got through

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of deleted tests. A large request or answer on a slow link was begun again every 15 s, whatever the timeout.

**Cause.** The change that lets `top` wait while its controller is alive also took away the doubling of the wait for all other requests, and its test.

**Fix.** Both are back.

**Test.** `test_answer_that_takes_long_is_waited_for_by_a_later_attempt`, on a scripted transport, which failed without the fix. **Cost:** a second silent controller is waited for 30 s, not 15.
