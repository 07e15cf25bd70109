# A repeat with its metadata in another order was taken as new

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `frontier-repeat-with-reordered-metadata`. Such a repeat ended another crawler's lease, and brought back a finished URL.

**Cause.** A completion was recognised by a hash of its serialised metadata, and protobuf fixes no order for a map. The `ID` went in by `String.hashCode`, so `Aa` and `BB` were also one fetch.

**Fix.** The entries are hashed one by one and the hashes added, with a 64-bit hash for all text. A completion is also looked up by the former hash, which saved frontiers still hold.

**Tests.** `RepeatedCompletionTest`: `repeatIsRecognisedWhateverTheOrderOfItsMetadata`, `idsWithOneHashCodeAreDifferentFetches` and `repeatOfWhatAnEarlierBuildRemembersIsRecognised`.

**Cost.** New completions are remembered by another hash, which an earlier build would not recognise. **Affected:** a URL may have been fetched early, or twice.
