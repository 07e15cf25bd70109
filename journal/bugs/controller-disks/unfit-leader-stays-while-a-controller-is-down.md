# An unfit leader stayed while another controller was down

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. A leader that could not start drivers, or heard no worker, [stepped down](unfit-leader-does-not-step-down.md) only if a majority without it was fit. With one of three down, jobs waited beside a sound standby.

**Cause.** The standby needs the leader's vote, and ZooKeeper gives a tie to the higher id, so the leader might have won again and again.

**Fix.** It also resigns if the fit others make a majority with it, and no unfit one could win. In the next election it claims one write less than it has, and so loses the tie. It votes again, honestly, rather than follow a winner whose log is truly shorter.

**Test.** `JobFateTest.leaderThatCannotRunJobsStepsDownWhileAnotherControllerIsDown` and `EmbeddedEnsembleIT.leaderThatResignsBesideOneOtherLosesTheTieWhateverItsId`.

**Cost.** Nobody leads during the 5 s in which it abstains. If it has a write that the other lacks, it wins, and resigns again 15 s later. **Affected:** no results or stored data.
