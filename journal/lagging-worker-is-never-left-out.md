# A worker that lagged by less than the margin was never left out

Date: 2027-01-06. Status: fixed.

**Who found it.** The independent review of 13fc7636 saw `steadily_slow_worker` fail on two cores. An independent check of 33b22c0c saw it on four.

**How it showed.** A worker that ran a seventh of the time stayed in its job to the end, and rounds took up to 2.3 times as long.

**The cause.** A processor counted as slow only if the median worker got 2.8 times its share of time. That margin is wide because single samples are noisy.
On shared cores the healthy workers get less too, so the slow one stayed inside it, however long it lagged.

**The fix.** A narrower margin applies to a lag that lasts. A processor lags if it gets at most half of the time that it asks for, and the median gets 1.5 times as much.
Such samples add up, and others take from the sum. From 5 s on they count as outliers. No healthy machine in the recordings reaches more than 2.6 s.
As before, the worker is left out only once waiting for it has cost as much as a move.

**The tests.** `JobHealthTest.processorThatStaysJustUnderTheMarginIsLeftOut`, and the recording `lagging-worker` in `RecordedSamplesTest`.
`steadily_slow_worker` with seed 51877 held on two cores, in one run. A first version, which waited 10 s, failed there, and that run is the recording.

**The cost.** A machine that is steadily short of processor time is left out sooner. That costs a move, and no rollback. A worker that gets over half of its time is still kept. No result was affected.
