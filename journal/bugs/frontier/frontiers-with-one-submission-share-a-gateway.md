# Two frontiers with one submission number had one gateway

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the frontier's fixes. Two frontiers with different names and ports, but the same `submission`, were both accepted, and the second's port stayed closed.

**Cause and fix.** `Sidecars` told jobs apart by that number alone, which the client chooses. It now uses the name too.

**Test.** `FrontierIT.frontiersWithOneSubmissionNumberEachGetAGateway`. **Cost:** none. **Affected:** no stored data.
