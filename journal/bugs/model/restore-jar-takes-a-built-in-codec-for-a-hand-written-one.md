# `restore --jar` took `ByteSlice.CODEC` for the hand-written codec that it replaced

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of [an earlier fix](restore-jar-with-other-codec-swaps-values.md). The old jar wrote its keys by hand, and the new one used `ByteSlice.CODEC`. `restore` exited with 0, and a saved key read as absent.

**Cause.** Both are saved as "encoded by hand", and only the new jar was asked whether a codec was the job's own.

**Fix.** If a backup has such a codec outside a served table's own tables, the backup's jar is asked too. A new word in the saved schemas would have said nothing about the backups of releases. Nothing stored changes.

**Test.** `RestoreCheckTest.builtInCodecIsNotTakenForTheHandWrittenOneThatItReplaces`, seen to fail without the fix, and the case of this name.

**Cost.** For another jar of a job that uses `ByteSlice.CODEC`, `restore` uploads the old jar too, and runs its `declare` with the restored job's arguments. If that fails, it needs `--unchecked`.

**What is left.** No jar declares the codec of a loop's state, so one that uses `ByteSlice.CODEC` still counts as written by hand, and another jar needs `--unchecked`.
