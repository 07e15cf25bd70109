# Python never got a `top` that took over 15 s

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the clients' fixes, as `python-gives-up-long-top`. Each attempt was given up after 15 s, whatever the timeout.

**Cause.** The client assumed that a controller answers within 10 s, but `top` may read a whole table.

**Fix.** A `top` is awaited for the whole timeout, as long as its controller completes a handshake every 15 s. The first fix doubled the patience at each attempt. That needed a timeout of four times the scan, and the case failed again with a scan of 24 s.

**Test.** `test_long_scan_is_not_begun_again`. **Cost:** a `top` waits up to 30 s for a silent controller. **Affected:** no results.
