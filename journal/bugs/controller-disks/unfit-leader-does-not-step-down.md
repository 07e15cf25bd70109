# A leader that could run no job did not step down

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. A leader that could not start a driver, or heard no worker, kept the leadership while every job waited.

**Cause.** Only a hung disk made a leader of the embedded ensemble resign. One whose disk worked would also have won the next election.

**Fix.** Each controller tells the others whether it hears a worker and can start drivers. A leader that cannot resigns after 15 s, if a majority without it can. It then takes no part in the election for 5 s.

**Test.** `JobFateTest`: `leaderThatCannotRunJobsStepsDown` and `faultThatEveryControllerHasCausesNoElection`; `EmbeddedEnsembleIT.leaderThatResignsAgainAndAgainIsReplaced`.

**Cost.** Controllers' heartbeats have one more field. Jobs that still had a driver recover once. [A leader beside only one other](unfit-leader-stays-while-a-controller-is-down.md) was mended later. **Affected:** no results or stored data.

**What is no bug.** A job's record of bad machines is lost with the leader, and a worker's restart ends its suspension and its mark as slow. Each is learnt again, at a bounded cost for each election or restart, and fails no job.
`JobFateTest` shows that in `everyNewLeaderFindsTheBadMachineAgain` and `unreachableWorkerThatKeepsRestartingOnlyDelaysAJob`.
