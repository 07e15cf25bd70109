# One bad URL ended a stream

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the clients, as `frontier-bad-url-ends-the-stream`. An item with a Latin-1 byte, or of over 16 MiB, ended its `PutURLs` stream, and the good items were not acknowledged.

**Cause.** Protobuf refuses text that is not UTF-8, and gRPC ends a call at its largest message.

**Fix.** An item that protobuf refuses is read again for its name alone, and skipped. gRPC buffers a whole message before the gateway sees any of it, so one of over 16 MiB is dropped below gRPC as it arrives, and replaced by its name (`OversizedMessages`).
A compressed item is inflated a part at a time.

**Tests.** In `HostileCrawlerTest`: `itemThatIsNotUtf8IsSkippedAndTheStreamGoesOn`, `itemsOfAnySizeAreSkippedAndTheStreamGoesOn` and `itemThatInflatesToAnySizeIsSkipped`. `OversizedMessagesTest` cuts a stream into frames at random.

**Cost.** The gateway reads each message's header a second time; not measured. The acknowledgement of an item that is sent as over 16 MiB repeats only 64 KiB of its name. It may lack the `ID` of a compressed item that is still that large, or inflates to over 128 MiB.

**Affected.** Nothing that was acknowledged.
