# One stalled upload to S3 stopped all updates

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the stores. One connection stopped reading during the upload of a jar into the records. No job acknowledged an update in the next 15 minutes.

**Cause.** The JDK's HTTP client has no limit on a write, and the leader makes one request for its records at a time. A worker's upload could hang alike, and hold its lane for that store.

**Fix.** `Connections` watches every request that has a body, and gives it up after 30 s in which no byte was taken. The SDK then repeats it. The request runs on a virtual thread, whose interrupt closes the socket, since closing a TLS socket from another thread waits for the blocked write; only plain HTTP was tried. A limit on a request's whole time would fail large uploads on slow links. Copies of over 64 MiB may now be silent for 10 minutes, since 30 s could never be enough for some stores; that was not tried on such a store. The stall still costs updates its 30 s.

**Test.** `S3OutagesTest.uploadThatTheStoreStopsReadingIsGivenUpAndItsConnectionClosed`, and the case of this name.
