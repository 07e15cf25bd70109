# A checkpoint of many segments could not be restored

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it: `checkpoint-of-many-segments-cannot-be-restored`. A saved checkpoint of three million segments failed its job at the next recovery.

**Cause.** One command listed every segment, and a message holds at most 48 MiB.

**Fix.** A restore takes as many steps as it needs, and the leader runs them, so the manifest no longer has to fit in the driver's pipe or heap. Each gives every worker its next segments, 65,536 in all. Long runs of tiny segments are read at once, and each is still checked by itself: one at a time, the case's segments took over three minutes. A checkpoint also rewrites at most 131,072 old segments, which bounds the messages of the first one after a recovery.

**Tests.** `RestorePlanTest`, and `CopiesTest.checkpointWithMoreSegmentsThanOneStepTakesIsRestoredPastACorruptCopy`.

**Cost.** One more barrier for every 65,536 segments; not measured. The leader still holds the whole manifest, as it did to save it.

**Earlier data.** Nothing was lost. A job that failed this way can be resumed.
