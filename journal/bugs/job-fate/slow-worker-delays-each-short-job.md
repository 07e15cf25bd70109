# A very slow worker delays each of a series of short jobs

Date: 2027-01-07. Status: open.

**Who found it.** Seed 19008303247 of the simulator, on 1a2f8afe.

**How it shows.** One of five workers gets almost no processor time, and short jobs that need five workers to start run one after another. Each names it within seconds, but one that is in the middle of a step leaves it out only 20 s later.
Together they waited for 46 s, which is more than `SlowWorkerIsLeftOut` allows. Every result was right.

**The cause,** from the trace. Each new job starts on the slow worker again, and waits anew.

**Why it is open.** It was found in the last run of seeds, and no fix was tried.

**The test.** `JobFateTest.slowWorkerThatOneJobLeftOutDoesNotDelayTheNext` shows that the second job must find the worker again. The seed no longer shows it.
