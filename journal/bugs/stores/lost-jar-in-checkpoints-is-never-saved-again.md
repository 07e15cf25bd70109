# A jar that was lost from `--checkpoints` was never saved again

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the operator's tools. The files in a serving job's directory were purged. The job saved its state again and went on acknowledging updates. When every node's disk was then lost, with an outside ZooKeeper, the job could not start: its jar was nowhere.

**Cause.** The jar was copied there only at admission. `SharedFiles` lists and scrubs only the files of the manifest.

**Fix.** `CheckpointJars`, on the leader, lists the directory of each running or failed job every 10 s. It checks the copy's digest when the file is new to it or has changed, and again after about a minute for each megabyte. If no copy is intact it writes one under a new name, and then deletes the bad ones. It makes no directory, so it writes nothing under a bare mount point.

`--store` does not have this mistake: it holds no jar, since it covers the loss of workers, and jars are on the controllers.

**Test.** `JarsTest.aJarThatTheCheckpointsHaveLostIsSavedThereAgain` and `aFailedJobsJarIsSavedInTheCheckpointsAgainToo`, and the case of this name. All failed without the fix.

**Cost.** One listing every 10 s for each job that has both a jar and `--checkpoints`, and reads of about 20 kB a second.

**Not covered.** Updates do not wait for the new copy, so for up to 10 s the jar is only on the controllers. A leader that lacks the mount cannot write it; the status of a running job then says that the leader cannot see the directory.
