# An update that waited at a paused controller counted in a later job

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the clients, as `delayed-update-counts-in-later-job`. A client gave up on a paused standby, and had its update saved through another controller. When the standby woke, it passed the old request on, to a new job of the same name.

**Cause.** The standby ran a request whose client had hung up, and the request named its job by name alone.

**Fix.** A request is run only if its connection is still open once all that the socket held has been read. That cannot cover a client whose hanging up is itself delayed, so a client that names
[the job's submission](../old-builds/old-python-job-stands-for-a-later-one.md), as Python's does, is the only one that is safe in every case.

**Test.** `HttpConnectionTest`. **Cost:** two more turns of an event loop for each HTTP request. **Affected:** a job that reused a name may hold an update of its predecessor.
