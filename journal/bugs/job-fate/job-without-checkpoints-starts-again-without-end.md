# A job without checkpoints could start again without end

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. With `--checkpoint-every 0`, a job [starts again](job-without-checkpoints-keeps-slow-machine.md) to leave out a slow machine. If machines were slow in turn, it did so for up to a quarter of them, and without end if each was restarted afterwards.

**Cause.** Each decision weighed only the present attempt.

**Fix.** Before it starts again, the job must also have waited for as long as all attempts that it gave up took together. So attempts at least double in length.

**Test.** `JobFateTest.jobWithoutCheckpointsEndsThoughMachinesAreSlowInTurn`.

**Cost.** Such a job puts up with a second slow machine for longer. That was not measured. **Affected:** no results or stored data.
