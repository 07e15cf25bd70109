# One failed request to WebHDFS cost a recovery

Date: 2027-01-09. Status: fixed.

**Found** by reading the code.

**Cause.** The check for open files makes its own request, outside the client's retries and failover.

**Fix.** After a failure it makes a request through the client, which finds the active NameNode, and asks again.

**Test.** `WebHdfsLeasesTest.requestThatFailsIsRepeated`, seen to fail without the fix. No pair of real NameNodes ran.

**Cost.** None.
