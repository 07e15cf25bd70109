# Single lookups outlasted the client's time limit

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `java-lookups-outlast-their-timeout`. Without a leader, a lookup waited for two limits or more.

**Cause.** Its time began only when its batch was sent, and a batch waits for earlier ones.

**Fix.** A lookup that has waited for over a twentieth of the limit gets a timer for the rest.

**Test.** `TableLookupsTest`. **Cost:** none was measured. **Affected:** no result.
