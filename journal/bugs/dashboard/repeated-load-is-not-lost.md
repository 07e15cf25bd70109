# The part of a first load that is done again does not count as lost

Date: 2027-01-09. Status: open.

**Found by** an independent check of the dashboard, in a browser. A death that cost about 3.8 s was shown as "60.5 ms lost".

**Cause.** `Downtime` assumes that a first load keeps its work, and counts only the time without an epoch.

**Fix.** None yet. Counting until the load passes its earlier progress was rejected: progress is reported when a stage ends, so an early death in a long stage would count all of that stage.

**Test.** `StoredLoadTest.loadThatIsDoneAgainCountsAsLost`, which is expected to fail.
