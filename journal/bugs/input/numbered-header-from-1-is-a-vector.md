# Without `--header`, `kmeans` reads the header `1,2,3` as a vector

Date: 2027-01-09. Status: open.

**Found by** an independent check of the fixes after 83fa6cce.

**Cause,** by reading. `NumberedHeader` knows only headers that count from 0.

**No fix was tried,** for lack of time.

**Test.** The case of this name is expected to fail.
