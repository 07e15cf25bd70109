# One "NoSuchBucket" to a HEAD left old parts in an output

Date: 2027-01-06. Status: fixed.

**Who found it.** A tester of the connectors.

**How it showed.** The store denied the bucket to one request of a commit. The job exited with 0, and old parts stayed beside the new ones (`s3-denied-head-leaves-old-parts`).

**The cause.** The answer to a HEAD has no body, so a 404 with a request id was taken for a missing object. [The earlier fix](s3-no-such-bucket-drops-input.md) covered only listings.

**The fix.** A GET confirms every such 404. For no request does `NoSuchBucket` mean that an object is absent.

**The test.** `S3FilesTest.bucketThatIsDeniedToOneRequestHidesNoObject`. It replaces `notFoundWithTheStoresRequestIdIsBelieved`, which asserted the bug.

**The cost.** One more request for each object that is found missing; not measured.
