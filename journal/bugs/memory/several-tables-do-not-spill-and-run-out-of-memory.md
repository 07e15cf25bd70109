# Several tables did not spill, and ran out of memory

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of tables that spill, on 0.4.0. One round filled twelve tables with 36M entries under `--memory 700m`. The same entries in one table spilled.

**Cause.** A partition spilled its pending writes only from its share on, and the share was a quarter of the limit over the partitions of one table.

**Fix.** Over the limit, the partitions of all tables divide that quarter. That was not enough for 100 tables: each partition counted its memory only after 16 KiB of writes, in which its map can double. The interval now shrinks with their number too.

**Test.** `SpillTest.manyTablesThatOneRoundFillsStayWithinTheLimit`, and the case of this name.

**Cost.** Under the limit the shares are as before. **Affected:** no result.
