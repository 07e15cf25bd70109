# While a job published, all of its workers were said to hold up the barrier

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the dashboard, in a browser. It named four of four workers.

**Cause.** The rule that nobody holds up the others while most are still busy applied only to loading.

**Fix.** It applies to every step, and the page shows the step's progress.

**Test.** `PageTest.nobodyHoldsUpAStepInWhichAllAreStillBusy`, which fails without the fix.
