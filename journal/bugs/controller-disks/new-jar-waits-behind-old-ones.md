# A new job's jar waited behind those of other jobs

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. A controller, or a worker that keeps third copies, fetched the jars that it lacked in any order. With many of them and a slow link or disk, a new job could be refused after 45 s.

**Fix.** Jars that a client is waiting for are fetched first.

**Test.** `JarsTest.aJarThatAClientWaitsForIsFetchedBeforeTheOthers`.

**Cost:** the others wait that much longer. **Affected:** no results.
