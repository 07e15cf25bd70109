# One stray 404 from S3 left out input, or left old parts in an output

Date: 2027-01-06. Status: fixed.

**Found** by a tester of the clients, in `s3-stray-404-drops-input`. A proxy in front of the store answered one request with its own "404 page not found", and the job exited with 0.

**Cause.** Every 404 was taken to mean that nothing is there: an empty directory of the input, or a bin that is gone, so that the commit removed no old parts.

**Fix.** A 404 is believed only if its body is an S3 error, and the request is sent again otherwise. The answer to a HEAD has no body, so it must have the header `x-amz-request-id`, or a GET must confirm it.

**Test.** `S3FilesTest.notFoundThatIsNotTheStoresOwnIsAskedAboutAgain`.

**Cost.** On a store that sends no request id, one more request for each object that is found missing; not measured.

**Affected.** Jobs on a store behind a proxy that gave such an answer may have read too little, or have parts in their output that `_SUCCESS` does not list. Run them again.
