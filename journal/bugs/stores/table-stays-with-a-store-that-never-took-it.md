# A table stays with a store that never took it

Date: 2027-01-10. Status: open.

**Found by** an independent check of the last fixes. A table from before the cluster had a store was given one that was too small. It did not follow the cluster to a larger one, so a start from that lacked it. 0.4.0 copies no such table at all. Kept graphs are probably the same.

**Cause.** Only a job withdraws a copy that has never been whole.

**Left to try.** No fix has been tried. Withdraw that of a table or graph too, if it was given late.

**Test.** The case of this name, which is expected to fail.
