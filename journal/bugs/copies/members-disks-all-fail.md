# A job whose members' disks all fail cannot save

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. `CopiesTest.jobWhoseMembersDisksAreAllFullSavesOnOtherWorkers` shows it. A serving job answers nothing while no member's disk accepts writes, although three other workers' disks do.
Nothing is lost. It goes on when a member's disk recovers, or when it can move to workers that have enough memory for it.

**Cause.** Executors write only to each other. The leader has other workers copy a file from a member's disk, so it needs one copy there.

**Options.** Serving the first copy from the executor's memory would need room for a whole file, and the leader would have to tell that copy from a durable one. Sending to workers outside the epoch needs a second upload protocol, with its own fencing. The second was built.

**Fix.** A writer whose last copy finds no member sends it to a worker that the leader has offered, one request at a time. The leader has the other copies made from that. The holder only adds bytes at a file's end, and never touches a writer's earlier files, so a late or repeated request changes nothing. The test was expected to fail until then.

**Cost.** While no member has a copy to look for, each checkpoint writes the job's whole state.
