# A slow upload kept a worker from fetching other jars

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code.

**Cause.** [Jars that a client waits for are fetched first](new-jar-waits-behind-old-ones.md). A worker that keeps third copies asked the leader for such a jar again and again while it was still being uploaded, and fetched no other. Controllers ask only for jars that another has whole.

**Fix.** After a download that found nothing, the next is chosen among all missing jars.

**Test.** `JarsTest.aKeeperFetchesOtherJarsWhileAnOfferedOneIsStillBeingUploaded`.

**Cost:** a new jar may wait for one other jar. **Affected:** no results.
