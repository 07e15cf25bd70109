# After a cluster grew, the death of a new controller gave no warning

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the dashboard, in a browser. With both new controllers dead, the first three pages and `status` showed a healthy cluster of three.

**Cause.** A page counted the controllers once, when its own started. `status` did not list missing ones at all.

**Fix.** The leader, which follows the ensemble's members, names the missing ones in its status. The pages and `status` print that.

**Test.** `ControllersIT.threeSayWhatTheySurviveAndGrowUnderLoadWithoutARestart` kills `controller-4`. It was not run without the fix.
