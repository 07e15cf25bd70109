# A key of 10 MB looked like an outage to Python

Date: 2027-01-06. Status: fixed.

**Who found it.** It was a lead in [the open failures](../../open-failures.md), whose finder was not recorded.

**How it showed.** The client would try again until its time was up, and then raise `Unavailable`.

**The cause.** A controller refuses a request line of over 50 KiB, and hangs up while the client is still writing.

**The fix.** The client raises `BadRequest` before it sends such a line.

**The test.** `test_path_that_no_controller_reads_is_a_bad_request_and_no_outage`, in `test_transport.py`.

**The cost.** None.
