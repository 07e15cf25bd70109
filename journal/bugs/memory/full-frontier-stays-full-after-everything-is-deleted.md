# A full frontier stayed full after everything was deleted

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of tables that spill, on 0.4.0. Its indexes had filled its memory. `DeleteCrawl` doubled them, and with no URL left it refused every new one.

**Cause.** Only a merge frees room, and a merge held the indexes of its inputs until its end. So it was refused unless all of them fitted again, and each removal added a tombstone to them.

**Fix.** A merge needs no memory now. Each piece that it writes at once replaces what it was merged from: the inputs get a floor below which they are not read, and drop the pieces under it. The floor is the merged run's last limit, so nothing new is saved. On disk a merge of all is sized by what is alive.

Sizing the merge by its output alone was rejected unbuilt. It helps only once nearly all is deleted: a partition of which a fifth is deleted would need one and a half times the limit.

**Test.** `SpillTest.servingTableThatIsFullGetsRoomBackFromRemovalsWithinItsMemory`, which removes all and two fifths; the random test beside it, which restores merges that are under way; and the case of this name.

**Cost.** A read asks one more run while a merge is under way. A saved run may lack its first pieces, which format 11 never had. **Affected:** no result.
