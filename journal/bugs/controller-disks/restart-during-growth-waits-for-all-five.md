# A controller that restarted as three grew waited for all five

Date: 2027-01-09. Status: fixed.

**Found by** an independent reading of the manual, which said not to restart one.

**Cause.** A member took its ensemble's size from the cluster directory, and so came back as one of five while the others were still three.

**Fix.** Its disk says that it is one of three until it changes over. If that disk is old, it changes over as soon as it learns that five have served. The first version asked that they serve at that moment, and an independent check of it stopped a cluster with two down (`disk-from-before-growth-stops-five-with-two-down`). One with an empty disk still waits for all five.

**Test.** `ControllersIT.threeGoOnUntilAllFiveHaveTheNewList` restarts one in between. It was not run without the fix.
