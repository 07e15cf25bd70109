# A large lookup failed on healthy disks

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it: `large-lookup-fails-on-healthy-disks`. A kernel's `getAll` of 16,000 keys got `PublishedInput.Unavailable`, on disks that take 1 ms for a read.

**Cause.** All keys of a shard went in one request. A holder reads them one by one, and has 5 s to answer.

**Fix.** A shard's keys go in requests of 256, one after another.

**Test.** `PublishedInputTest.oneLookupMayTakeLongerThanAHolderHasForARequest`.

**Cost.** One more round trip for every 256 keys of a shard; not measured. A job that caught the exception may have gone on without those rows.
