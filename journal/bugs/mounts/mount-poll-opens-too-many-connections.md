# Asking workers about a mount took a large cluster over its bound on connections

Date: 2027-01-07. Status: fixed.

**Who found it.** The simulated run of 1,000 workers, on 1a2f8afe. 705956eb fails it too.

**How it showed.** The controller had 75 connections, where the run allows 72. 13fc7636 had 67.

**The cause.** To admit a job, the leader may ask nine workers about a mount, each over a new connection.

**The fix.** It asks five, and has 71. Earlier entries still say nine.

**The test.** `verification/simulation/simulate --workers 1000`, which takes minutes and is not part of CI.

**The cost.** On a cluster of over five workers, three that lack a mount can now outvote the rest, where it took five.
