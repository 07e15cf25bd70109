# A very slow worker delays each of a series of short jobs

Date: 2027-01-07. Status: open.

**Who found it.** Seed 19008303247 of the simulator, on 1a2f8afe.

**How it shows.** One of five workers gets almost no processor time, and short jobs that need five workers to start run one after another. Each names it within seconds, but one that is in the middle of a step leaves it out only 20 s later.
Together they waited for 46 s, which is more than `SlowWorkerIsLeftOut` allows. Every result was right.

**The cause,** from the trace. Each new job starts on the slow worker again, and waits anew.

**What was mended.** The 20 s are for finishing a round and handing over, which is not worth it to a job that has only just begun. If the worker was already named when the job began, the job rolls back once it has waited about as long as its own work has taken.
`JobFateTest.nextJobDoesNotWaitLongForAWorkerThatIsKnownToBeSlow` was seen to fail without that, with the first round after 25 s.

**Why the rest is open.** Each job still loses the few seconds in which it finds the worker slow again. A worker that is left out sends no samples, so only trying it shows that it has recovered, and `SlowMachinesTest.machineThatHasRecoveredTakesPartInTheNextJob` requires that.

**The test.** `JobFateTest.slowWorkerThatOneJobLeftOutDoesNotDelayTheNext` shows that the second job must find the worker again. The seed no longer shows it.
