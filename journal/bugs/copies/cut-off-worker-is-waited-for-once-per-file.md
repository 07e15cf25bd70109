# A worker that is cut off is waited for by every file, job and table

Date: 2027-01-07. Status: fixed since, by [copies that follow recorded membership](../../decisions/copies-follow-membership.md).

**Who found it.** A tester of the fixes to counting copies. The independent check of 896ad8a1 found that it had got worse.

**How it shows.** Jobs run on two of three workers, and the third reaches neither. Two tiny jobs that save and publish take about 300 s. They took 185 s on 39fadd69, and 25 s on 705956eb.

**The cause.** Two fixes made the verdict "cut off" harder to reach: it takes [two failures on one file](failing-holder-makes-others-look-cut-off.md), and holds [only for one job or table](healed-cut-leaves-one-copy.md). The worker tries its files in turn, for 20 s each.

**Why it is open.** Both fixes were kept, since without them files were confirmed with one copy. Letting one quick probe of the holders stand for all files was not tried.

**The test.** `CopiesTest.workerThatIsKnownToBeCutOffDoesNotDelayTheNextJob` is expected to fail.
