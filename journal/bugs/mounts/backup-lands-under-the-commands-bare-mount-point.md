# A backup landed under the bare mount point of the command's machine

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the operator's tools. The command's machine lacked the mount of the backups, and also ran a worker. The other workers had it. `backup` exited with 0, and the share held nothing.

**Cause.** As [for a store](../stores/store-is-a-bare-mount-point-of-the-leader.md): workers were tried in turn until one could see the command's directory.

**Fix.** The same rule. If the command sees the directory on its own disk, the backup ends only once the workers have found it, except those that visibly lack that machine's mount.

**Test.** The case of this name, which failed without the fix. The simulator has no worker on the command's disk.

**Cost.** A backup to the root file system of a machine that exports it now needs the mount on every worker.
