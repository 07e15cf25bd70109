# A second frontier took the first one's port

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `second-frontier-takes-the-port`. The Java, Python and HTTP clients could start a second frontier on a port. When the first one's gateway died, the second took its crawlers.

**Cause.** Only the command line looked at the port, and only on its own machine. A gateway keeps trying for its port.

**Fix.** The leader refuses to submit, resume or restore a job whose port a running job has. If an earlier build accepted two, only the older gets gateways.

**Test.** `FrontierIT.secondFrontierIsRefusedThePortUntilTheFirstHasStopped`. **Cost:** none. **Affected:** a crawl's URLs may be divided between two such jobs.
