# Checkpoints were saved on top of a file that was gone

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it: `saves-on-top-of-lost-file`. A serving job went on acknowledging updates after every copy of an older file of its checkpoint had been deleted. None of those checkpoints could be restored.

**Cause.** A checkpoint was judged by the number of holders that its manifest listed, and not by what they could read. Files missing from `--checkpoints` were seen by the sweep and ignored.

**Fix.** A checkpoint is recorded only if every file that it names is safe by the rule in `CopyCount`. Otherwise it is refused, and the next one writes that data again from memory. The epoch no longer ends for this, and no move ends it while its memory has the only copy. An idle job saves again as soon as a file is known to be lost. `--checkpoints` is listed every 5 s. Hashed and dense chains can now start afresh within an epoch.

A deletion is noticed within a few seconds, and [a serving job acknowledges nothing on top of it meanwhile](update-on-top-of-just-deleted-file-is-lost.md).

**Tests.** `CopiesTest.idleJobSavesAgainWhatWasInAFileThatIsGone` and `checkpointThatWasBegunOnTopOfALostFileIsRefusedAndTheEpochGoesOn`.

**Cost.** After a copy is found to be bad, the next checkpoint rewrites that file's live data, and clients wait for it. One more listing of `--checkpoints` for each checkpoint, and every 5 s. Not measured.

**Earlier data.** A job whose files were deleted under it cannot be restored, and says so. A backup is the only remedy.
