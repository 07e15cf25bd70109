# Two controllers that were put back from backups did not wait for the witness

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. If the third controller was behind, and [the witness](two-lost-controller-disks.md) stayed away for 10 s, the leader began on the old state.
Only the workers' marks could then show it, and they lag by up to a second.

**Cause.** A backup holds its disk's id, so it passed for a disk that was only restarted. After restarts a leader must not wait for a dead worker.

**Fix.** A controller notes the inode number and [the time of change](backup-copied-over-controllers-undoes-update.md) of the file with the id. No copy keeps those, so files that were copied back count as a new disk, and the leader waits for every possible witness.

**Test.** `DataDirectoryTest.filesThatWerePutBackFromABackupAreANewDisk`. `ControllerDisksTest` shows what a leader does about new disks.

**Cost.** If two controllers' state directories are copied elsewhere at once, the next start takes 5 s longer, and needs the workers that `status` names. The directory gains the file `disk-id-inode`; one without it keeps its id.

**Affected.** A cluster whose controllers were put back so may lack what was acknowledged in the last second before.

## What cannot be fixed

Two cases remain. Each has a test in `ControllerDisksTest` that is expected to fail. In both, all three copies of a write are out of reach at once, two for good, and nothing that the leader can reach knows of the write.
So the leader sees exactly what it would see in a harmless case, in which it has promised not to wait. Whatever it does is wrong in one of the two.

| It should wait if | It must go on if |
|---|---|
| Two disks went back and left no trace, the third controller was behind, and the witness is away. A snapshot of a block device leaves none, and nor does a log that alone was cut or overwritten, as by `rsync` | All machines lost power, and one worker never returns |
| Two disks are lost, the third controller has been down since before the witness joined, every worker that followed the lost leader is away, and others join | Two disks are lost, and no such workers ever existed |

| Option | Why not |
|---|---|
| Always wait for every possible witness | One dead worker would stop a cluster that had lost power, which is far more common |
| Tell more workers of each write before it is acknowledged | They can be away too. It moves the limit by one fault, and slows every write |
| Accept only a witness that all three controllers know | A cluster whose workers are replaced while one controller is down would stop |
