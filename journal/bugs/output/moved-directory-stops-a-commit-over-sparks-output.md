# A failed commit over an output of Spark or 0.2.0 cannot be resumed once its directory has been copied

Date: 2027-01-09. Status: open.

**Found by** an independent check of the fixes after 83fa6cce.

**Cause,** by reading. Since ac3c6eea a copied part is known only by its checksum, which such a marker lacks. That change stays, because going by length lost files.

**No fix was tried,** for lack of time.

**Test.** The case of this name is expected to fail.
