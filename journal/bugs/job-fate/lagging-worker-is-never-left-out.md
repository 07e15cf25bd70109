# A worker that lagged by less than the margin was never left out

Date: 2027-01-06. Status: fixed in part.

**Who found it.** The independent review of 13fc7636 saw `steadily_slow_worker` fail on two cores. An independent check of 33b22c0c saw it on four.

**How it showed.** A worker that ran a seventh of the time stayed in its job to the end, and rounds took up to 2.3 times as long.

**The cause.** A processor counted as slow only if the median worker got 2.8 times its share of time. That margin is wide because single samples are noisy.
On shared cores the healthy workers get less too, so the slow one stayed inside it, however long it lagged.

**The fix.** A narrower margin applies to a lag that lasts. A processor lags if the median worker gets 2.2 times its share of time.
Such samples add up, and others take from the sum. From 5 s on they count as outliers. Even with a margin of 1.5, no healthy machine in the recordings reaches more than 2.6 s.
As before, the worker is left out only once waiting for it has cost as much as a move.

**The test.** `JobHealthTest.processorThatStaysJustUnderTheMarginIsLeftOut`, which has the costs seen on four cores.

**What is still open.** On two cores the others get only 1.9 times as much, and rounds take 1.4 times as long. With a margin of 1.5, `steadily_slow_worker` held there.
But `SlowMachinesTest.clusterThatIsSlowEverywhereLosesNobody` then failed, since it asks that a worker be kept at 2.0 times. No margin satisfies both, so that change was undone.
`RecordedSamplesTest.stoppedWorkerIsNamedOnTwoCores` replays such a run, and is expected to fail.

The scenario can also fail on a busy machine, as it did on five cores at a load of about 150. The healthy workers got 13 to 55% of the time that they asked for, and the slow one about half of that, which is near the margin.
The job gave it a smaller share, and then never waited for it as long as a move would cost. One run of 0.2.0 held. But the samples of both runs get the same verdicts from both builds: the worker is named if reloading is free, and not if it takes 0.6 s or more.

**The cost.** A machine that is steadily short of processor time is left out sooner. That costs a move, and no rollback. No result was affected.
