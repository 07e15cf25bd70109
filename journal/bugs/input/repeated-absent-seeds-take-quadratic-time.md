# A long list of repeated absent seeds took quadratic time

Date: 2027-01-06. Status: fixed.

**Found by** a tester of [the fix for many seeds](../memory/many-seeds-fill-heap.md), as `repeated-absent-seeds-take-quadratic-time`. With `--memory 256m`, 1,000 absent seeds on 10 million lines took 121 passes.

**Cause.** Absent seeds are counted in slices, each of which reads the list again. The slices were sized by lines, though only distinct seeds take memory.

**Fix.** Each slice is sized by how many distinct seeds the last one held.

**Test.** `SeedsTest`.

**Cost.** None. Many *distinct* absent seeds still take a slice for every 512th of the least heap's bytes. **Affected:** no release, results or stored data.
