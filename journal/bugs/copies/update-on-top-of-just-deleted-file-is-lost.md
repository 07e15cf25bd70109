# Updates were acknowledged on top of a file that had just been deleted

Date: 2027-01-06. Status: fixed.

A tester of [an earlier fix](saves-on-top-of-lost-file.md) found it: `update-on-top-of-just-deleted-file-is-lost`. For a few seconds after every copy of a checkpoint file was deleted, a serving job acknowledged updates. A worker's death just then lost them.

**Cause.** Only the periodic sweep looked for the earlier files that a checkpoint builds on.

**Fix.** Each checkpoint of a serving job now looks for them, and checks their lengths, after its cut. `Save` tells each member which copies it should have, and the member lists its directory while it writes (`EarlierFiles`). The leader lists `--checkpoints` (`SharedFiles`).
A copy that is missing is bad, so the checkpoint is refused, and the next writes that data from memory. A file of which no member has a copy is written again at once.

A disk whose listing fails, or outlasts the write by 0.5 s, is passed over, since one hung disk must not stop the job. The file's other holders still look. A batch job relies on the sweep as before: it can compute its data again.

**Tests.** `CopiesTest.updateRightAfterFilesAreLostIsNotAcknowledgedOnTopOfThem` and `updateIsNotAcknowledgedOnTopOfALostFileThatNoMemberHeld`.

**Cost.** One listing for each member and checkpoint, beside the write, and the files' names in `Save`; not measured. A disk that has just hung delays one checkpoint by 0.5 s, where it was 0.1 s. `Save` and `FilesDurable` changed; nothing stored did.

**Earlier data.** A job that lost updates in this way has failed, and says that its checkpoint cannot be restored.
