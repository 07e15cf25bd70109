# A killed backup filled its deleted directory again

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of the operator's tools.

**How it showed.** On S3, the repeated command was refused: "is not empty".

**The cause.** The leader drove the transfer for 60 s after the last poll, and workers finished tasks that were withdrawn.

**The fix.** A backup pauses after 5 s without a poll, and a withdrawn copy stops. An upload that has begun cannot be called back, so the next backup also removes data directories that have neither a marker nor a manifest.

**The test.** `BackupCommandsTest.lateUploadForAKilledBackupDoesNotRefuseTheNext`, which failed without the fix.

**The cost.** None.
