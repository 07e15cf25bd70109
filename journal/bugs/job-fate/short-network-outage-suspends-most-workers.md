# A short network outage suspended most workers

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `short-network-outage-suspends-most-workers`. After 10 s without paths between workers, the job went on with a few and failed for memory.

**Cause.** The leader suspended as many workers as it took to avoid every broken path, for a second per worker of the cluster.

**Fix.** If over a quarter would have to go, the network gets 30 s more. After that they are suspended, for 15 s at first.

**Test.** `JobFateTest.shortNetworkOutageSuspendsNobody`.

**Cost.** A lasting cut of that size is worked around 30 s later. **Affected:** no results or stored data.
