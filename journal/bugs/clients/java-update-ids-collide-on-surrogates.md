# Different ids and keys were taken for one in the Java client

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `java-update-ids-collide-on-surrogates`. Updates whose ids ended in half a surrogate pair were acknowledged, and dropped as repeats.

**Cause.** Java encodes half a pair as `?`. A lookup in a published table had the same mistake, and found the row of another key.

**Fix.** Such an id is refused, as over HTTP, and so is an empty one. Such a key is absent.

**Tests.** `TableClientTest.idThatWouldBeTakenForAnotherIsRefused` and `KeyListTest`. **Cost:** none. **Affected:** updates with such ids may be missing.
