# A default local cluster lost every table with one directory

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of durability.

**Cause.** `cluster up` started one controller, and nothing can be read without its records.

**Fix.** It starts three. A cluster that exists keeps its number. **Cost:** two more controllers and their spare drivers, and a slower start.

**Test.** `ClusterUpIT`, which now starts with the default, and its `afterAControllersDiskIsLost`. It was not run without the fix; the case of this name shows the bug there.
