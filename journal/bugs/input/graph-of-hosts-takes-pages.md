# A graph of hosts took changes of pages

Date: 2027-01-09. Status: fixed.

**Found** as a lead of an independent check of the clients, and confirmed by a test. Their URLs became vertices beside the hosts.

**Cause.** The graph did not record that it was grouped.

**Fix.** [The mark of its names](../../decisions/normalized-graphs.md) does, and a batch of changes whose first source is a URL is refused.

**Test.** `KeptGraphsTest.graphOfHostsTakesChangesOfHostsButNotOfPages`, seen to fail without the fix.

**Cost.** Graphs of hosts from 0.2.0 have no mark until they are made again. A batch that mixes hosts and pages may pass.
