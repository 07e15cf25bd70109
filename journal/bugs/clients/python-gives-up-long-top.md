# Python never got a `top` that took over 15 s

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the clients' fixes, as `python-gives-up-long-top`. Each attempt was given up after 15 s, whatever the timeout.

**Cause.** The client assumed that a controller answers within 10 s, but `top` may read a whole table.

**Fix.** Each unanswered attempt doubles the patience. HTTP's documented limit of 60 s for a response still applies; the command line and Java have none.

**Test.** `test_answer_that_takes_long_is_waited_for_by_a_later_attempt`. **Cost:** a second silent controller is waited for 30 s. **Affected:** no results.
