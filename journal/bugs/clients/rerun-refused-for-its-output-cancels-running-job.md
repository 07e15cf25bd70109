# A `--rerun` that was refused for its output or store cancelled the running job

Date: 2027-01-09. Status: fixed.

**Found by** reading [the earlier fix](refused-rerun-cancels-running-job.md), and then shown in the simulator, with a stray file in the output and with a store inside it.

**Cause.** The dry run left out the output and the stores, since the running job still holds its claim.

**Fix.** Only the claim has to wait. The dry run now checks their mounts and the output's content, and makes the new job's directories in the stores.

**Test.** `RetriesTest.rerunThatIsRefusedForItsOutputOrStoreLeavesTheJobRunning`, which failed without the fix.

**Cost.** None. If something breaks between the dry run and the admission, the caller still gets an unknown outcome that says what happened.
