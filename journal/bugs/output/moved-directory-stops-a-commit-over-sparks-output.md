# A failed commit over Spark's output could not be resumed in a copied directory

Date: 2027-01-09. Status: fixed in part.

**Found by** an independent check of [an earlier fix](resume-replaces-a-part-of-an-earlier-outputs-length.md), which caused it. The store failed during a commit, and the directory was moved with `tar`. `resume` said that an unchanged old part had "appeared".

**Cause.** In a copy, an old part is known only by its checksum. Those came from the old `_SUCCESS`, and Spark's and 0.2.0's list none.

**Fix.** A commit that is prepared over such an output reads it, and records the checksums. It [stops at a file that cannot be read](overwrite-waits-for-each-lost-block-of-the-old-output.md). That and the rest can still be replaced.

**What is left.** It reads at most 1 GiB, where each file counts 1 MiB more. One process reads, and starts again after each fault, so without that bound the first night after an upgrade would wait for a read of the whole previous output.
Reading only once the commit has failed would need the failing store to take a write. Samples of a file, or its length, prove nothing, and would risk a user's file to spare them a `mv`.

**Test.** `OutputDirectoryTest.inACopiedDirectoryOldPartsOfAnotherProgramAreKnownToo`, seen to fail without the fix, and the case of this name. `inACopiedDirectoryALargeOutputOfAnotherProgramIsKnownToo` shows what is left.

**Cost.** That read, once for each directory.
