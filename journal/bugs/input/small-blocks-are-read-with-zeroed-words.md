# Small temporary blocks came back with zeroed words

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `small-blocks-are-read-with-zeroed-words`. With no fault, in some JVMs of JDK 25.0.3, a block of under 64 bytes came back with every second 8-byte word zero.

**Cause.** `LocalFile` and `PagePool` copied with `MemorySegment.copy`, which below 64 bytes runs a Java loop. The evidence is that the JIT at times compiles that loop wrongly: the failures stop
when a system property turns the loop off. The faulty machine code itself was not isolated. The checksum covered the transfer buffer, so it could not see a bad copy.

**Fix.** `ArraySlice` copies through typed `ByteBuffer` views, and Tessera no longer calls any bulk operation of a memory segment. Of the libraries in a package, only zstd-jni does, to train dictionaries, which Tessera never asks of it.
A block's checksum now also covers the caller's array, before the first copy and after the last. A mismatch ends the epoch, and the input is read again.

**Shown by** the case's seed in fresh JVMs, both builds in turn in one run: 13fc7636 failed in 5 of 100, and the fix in 0 of 200. At the old rate, 200 clean runs would be a chance of 1 in 28,000.

**Tests.** `LocalFileTest`, and `ArchitectureTest.nothingUsesBulkOperationsOfMemorySegments`.

**Cost.** One more pass over each block when it is written, and each time it is read from a file or the pool. See [what the fixes cost](../../measurements/cost-of-the-fixes.md).

**Affected.** Every failure that was seen stopped the job with an error, but nothing ensured that. Any job of 13fc7636 on a graph or on cached records could in principle have a wrong result.
