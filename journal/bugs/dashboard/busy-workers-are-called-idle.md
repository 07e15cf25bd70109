# Workers that ran another job were called idle

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the dashboard, in a browser. On a finished job's page, every worker was "idle" while another job ran.

**Cause.** The map shows one job's figures, and took their absence for idleness.

**Fix.** It says "no part in this job".

**Test.** `PageTest.workersThatTheShownJobDoesNotUseAreNotCalledIdle`, which fails without the fix.
