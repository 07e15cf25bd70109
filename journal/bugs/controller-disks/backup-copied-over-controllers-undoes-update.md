# A backup that was copied over a controller's files still passed for a restart

Date: 2027-01-06. Status: fixed.

**Found by** a tester of [the earlier fix](restored-controller-files-pass-for-a-restart.md), as `backup-copied-over-controllers-undoes-update`. Two controllers were put back with `cp -a BACKUP/. STATE`, the third was behind, and the witness came late. An acknowledged update was lost.

**Cause.** `cp` writes into an existing file, which keeps its inode number and its time of birth.

**Fix.** The controller notes the file's time of change instead, which every write moves. A tool that skips unchanged files, such as `rsync`, still leaves no trace, and so belongs to that entry's known issue.

**Test.** `DataDirectoryTest.filesThatWereWrittenOverFromABackupAreANewDisk`.

**Cost.** `chown -R` or `chmod -R` of a state directory also counts as a new disk. If that happens to two controllers at once, the next start needs the workers that `status` names.
