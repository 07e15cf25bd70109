# The test of the back-off failed with one seed in five

Date: 2027-01-09. Status: fixed. The test was wrong, and the product is unchanged.

Runs with other seeds found it: `OverloadTest.jobThatKeepsLeavingOutWorkersBacksOff` missed its limit of 1 s with 3 of 15. Any change to the core could have made it fail with its own.

**Cause.** The back-off delays the decision to leave a worker out. The test timed the end of the epoch, which may rightly come 1.3 to 2 s later: a move first waits for the lagging round and its checkpoint. With its own seed the job happened to roll back at once.

**Fix.** It now times the decision, as `status` or a `fault` event shows it, against the same limits and with the same seed. It also requires that no round but the open one ends between the decision and the end of the epoch.

**Test.** It and `jobBacksOffUnderASteadyDelayToo` pass with seeds 1 to 30. Both were seen to fail if the back-off is taken out, and if it begins one removal early.
