# Failures and leads that are still open

Date: 2027-01-09. Status: standing.

The bugs that have a test are in [the known issues](../README.md#known-issues). Those here have none yet. Most come from reading the code, so confirm each first.

## Limits of fixes, with no test

- `restore --jar` [cannot check codecs that are written by hand](decisions/schemas.md).
- An id that the output cannot hold is found only at the output if it comes from a saved graph of 0.1.0.
- `restore --jar` cannot check plain codecs if the backup has no schemas and its own jar fails.
- `inlinks --publish` fails at its end if one row takes over 4 MiB.
- A stall can cancel a slow crawler's call within its first MiB.
- Refusals are only in the leader's memory, so a repeated request that crosses both a refusal and a change of leader can start the job.
- A rerun that is refused for its output or store leaves the old job cancelled. Ctrl-C during Python's `attach` does not cancel a job that it was resuming.
- A frame in a `staging` directory has the user's umask.
- A header of `--redirects` with unusual words is read in order, and `GMT` beside `BST` is refused in `--latest-by`.
- A serving job passes over a disk whose listing is late. `generate` may write under a bare mount point.

## Other leads

- **Seen:** under a kill every tenth of its time, PageRank had reached no round after five times its length. Unsplittable files and nearly full disks under repeated deaths were not tried.
- An edit of an input that keeps its size and time can go unnoticed. So can a missing mount that no machine has and no `/etc/fstab` names, and a rival cluster's claim on NFS with caching.
- A delayed HTTP update that names no `submission` can count in a later job of that name. Update ids are remembered for the job's life.
- YARN deletes all saved data if it ends the application by itself, and so may a `yarn up` that times out.
- A serving job of 0.1.0 with its own `--graph` or `--into` should fail after the upgrade. One that an earlier build restored with another partitioner does.
- A trial restore may take over a serving job's claim on its output. A frontier's gateway never reloads a renewed certificate.
- The ensemble's soak twice ended without a write for a minute. It does not wait for a restarted member to vote, which would explain one of the two.
- `circle-of-loans-fails-a-lender` no longer makes memory run short, and `StripesTest.stripesOfAFailedJobAreRepairedBeforeTwoMoreDisksAreLost` may have no checkpoint to repair.
- [Work that did not land](measurements/trials-that-did-not-land.md) found four more, which have not been tried again: `--removed` is not normalized on a kept graph; copies can overtake each other for ever at a damaged only copy; a job waits very long for full disks; and workers are left out as slow during a move.
- Under a kill or notice every T/4, numbered input took [2.36 and 1.66 T](measurements/e82d75b0-on-16-cores.md), where 6d8d5455 took 1.42 and 1.07. Those are single runs, and the cause was not looked for.
- At 500M links, `import --graph` did not end in four runs with short time limits. In the one whose log was kept, the shared disk was full, and a worker was left out because another could not write. At 100M it takes 7 s, and the whole benchmark 8 GB.
- The benchmark of the parts of a night from Python has reached its time limit twice since f506944f, on busy hosts.
- With 15 tables of 32,768 partitions, a checkpoint takes 11 to 19 s on a busy machine, against 8 to 9 at 11a52d1d. Each report of progress adds up the bytes of all partitions.
- With an untrained package on an overloaded machine, `job-that-fits-fails-for-a-neighbours-garbage` timed out. It then held once with a trained one. The cause was not found.
- With one of three workers cut off from the other two, nothing was saved for 35 s, where the manual implies about 23. That was one run on a busy machine.
- A restore whose leader lacked the mount ran for 40 s despite `--timeout 15`. One update timed out after 20 s while a worker lacked the mount of `--checkpoints`.
- A package without start-up caches failed an import of URLs at `--memory 300m`, and stalled a job with a fault at 160m. With the caches, executors peak at 320 MiB, against 294 in 05501d78. The cause is unknown.
- Two narrow races may still fail a job for a lost mount: one that goes just after the driver's check, and one that returns just before the commit checks again.
- `JobProcessesTest.crashesWithProgressBetweenThemNeverFailAJob` failed once on a tree that was never merged. Seeds 1 to 80 pass, and the cause was not found.
- `ApiException`, `PlanCommand`, `Admitting` and `TextFormat` still match the text of errors. None of them decides a job's fate.
- A job that kept 1,400 MiB failed once on a worker of 2 GiB, beside two that kept 100 MiB each. What a job keeps may be overstated.
- If a job that has lent memory then borrows from a third, the third's shortage fails the first borrower, even if that is steady.
- `cluster renew` cannot replace credentials that are damaged.
- `OverloadTest.jobThatKeepsLeavingOutWorkersBacksOff` passes with its own seed, but missed its limit of 1 s with three of fifteen others. It times the end of the epoch, which may rightly wait for a round and its checkpoint; it should time the decision.

## Progress

- **Starved cores.** `nights_under_load` [misses its time limits on three cores](../verification/faults/results/705956eb-nights.md), even of its own, where idle timers and cold JVMs take most of the time. Slower timers [help, but not enough](../verification/faults/results/33b22c0c.md).
  The limits that [79020be4](../verification/faults/results/79020be4.md) and [13fc7636](../verification/faults/results/13fc7636.md) missed look the same, as does one that [f0d84057](../verification/faults/results/f0d84057.md) missed. On real machines, under bursts of faults, a serving job of [e0dbc5b0](../verification/faults/results/e0dbc5b0.md) saved nothing for 169 s; that has not been run again.

## The simulator

A seed replays exactly on one commit (`verification/simulation/simulate --trace SEED`). Any later change to a message's length shifts the timing, and may hide a failure.

The seeds that failed on e0dbc5b0 were [errors of two invariants](decisions/simulator.md#two-invariants-that-were-wrong), or have been mended: [too few copies](decisions/under-replicated-files.md), [full disks](bugs/copies/two-full-disks-fail-job.md), [a move that waited](bugs/job-fate/move-waits-for-stuck-checkpoint.md), and a late reply to an earlier process (`RequestClientTest`).
The false verdict of [a silent NameNode](decisions/silent-datanode.md#a-starved-client) has `PatienceTest`, and held on 38 VMs, but was not run again on 100.
