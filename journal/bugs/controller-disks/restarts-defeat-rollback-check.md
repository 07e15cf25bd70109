# Restarts hid an old metadata store, and three controllers hid the reason for stopping

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636.

**`restarts-defeat-rollback-check`.** A controller with an old disk stopped, as it should. After a few starts before its workers it served the old state, and had the newer checkpoint deleted.
The check compared the term and the revision with those that a worker had seen, and every start advances both.

The store now holds its `Lineage`: each term, its author, and the revision that it began with. What a worker has seen must lie on that line. Terms are forgotten only once a worker has followed a later one, so no number of restarts helps.
A leader also checks the workers that it knows before it takes up any job or deletion, and writes nothing if they have seen more.

**`old-controllers-hide-the-reason`.** With three erased controllers, every command said only that none was leading. A leader that heard of a later term took itself for deposed whenever it heard another controller.
It now finds out by a write, which a real successor would have fenced.

**Tests.** `ControllerDisksTest.restartsWithoutWorkersDoNotHideAnOldStore` and `threeErasedControllersSayWhyTheyStop`.

**Cost.** Each term makes one write before it acts, and holds requests meanwhile (not measured by itself). The entry `lineage` is new in format 6. Terms of earlier builds are judged by their revisions, as before.

**Earlier results.** If every controller's disk was put back from a backup, and the controllers were restarted until the message went away, everything acknowledged after that backup was lost.
