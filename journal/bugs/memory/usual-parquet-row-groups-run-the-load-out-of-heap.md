# Parquet with usual row groups ran the load out of heap

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the main job, on 0.4.0. Eight files with row groups of 128 MiB, which is Spark's default, failed on eight threads and 1 GiB. `plan` had asked for 134 MB.

**Cause.** The library reads all the wanted columns of a row group onto the heap before it gives a page, and every thread did so.

**Fix.** `ChunkPages` reads a column's pages as they are asked for, through buffers of 16 MiB for all columns together. Fewer threads would not have helped one group that exceeds the heap. The library can read part of a group only by an offset index, which Arrow does not write by default.

A serving job of 0.1.0 still has the library read its input, once, since its checkpoint holds a checksum of those reads in their order.

**Test.** `LargeRowGroupTest`, and the case of this name.

**Cost.** Not timed by itself. **Affected:** no result.
