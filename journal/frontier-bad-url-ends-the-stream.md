# One bad URL ended a stream

Date: 2027-01-06. Status: fixed in part.

**Found by** a tester of the clients, as `frontier-bad-url-ends-the-stream`. An item with a Latin-1 byte, or of over 16 MiB, ended its `PutURLs` stream, and the good items were not acknowledged.

**Cause.** Protobuf refuses text that is not UTF-8, and gRPC ends a call at its largest message.

**Fix.** An item that protobuf refuses is read again for its name alone, and skipped. **Test:** `HostileCrawlerTest.itemThatIsNotUtf8IsSkippedAndTheStreamGoesOn`. **Cost:** none.

**Still open.** An item of over 16 MiB still ends its stream. gRPC buffers a whole message before the gateway sees any of it, so skipping one needs a deframer of our own. Nothing acknowledged is lost.
