# Recovering after a power loss on a starved machine

Date: 2027-01-05. Status: standing.

**The problem.** [An independent check](../checks/2a0c09c0.md) failed on `progress`: after every node lost power, a batch job ran no round in 60 s.
`five_controllers` failed in the same way when we ran it on four cores of a busy machine. Its six jobs took 17 to 49 s to recover.

**Where the time went.** There was one epoch for each job, and no limit expired. So our first suspects, the fixed wait for executors and a wait that starts again, were wrong.

| Part of the slowest job's recovery | Seconds |
|---|--:|
| Starting the controllers, and an election | 10 |
| Starting 30 executors and 6 drivers, and yielding to the serving jobs | 28 |
| Restoring a small checkpoint | 21 |

The cores were never idle. Of 215 processor seconds in a minute, controllers took 64, a third of that in the optimising compiler, executors 84 and sidecars 20. The executors' profile was flat.
The restores were the exception: together they used 1.3 processor seconds. Each read one small segment at a time, and each read passed between several threads that had to wait for a core.
Restarted workers also counted as new ones, so they were dealt other partitions than those on their own disks.

| Change (10a47eb1) | Effect |
|---|---|
| A restore reads up to 16 segments or 8 MiB ahead, and after a restart of all workers each takes its old partitions | The serving jobs' restores took 2.0 s each, against 5.7 and 14.6 |
| Controllers and sidecars compile later, as short-lived processes already did | The controllers' optimising compiler took 2.6 s of the first 39, against 16. Their throughput once warm was not measured again |
| The same for executors | Not kept: a small PageRank took 7.8 s against 7.0, and more processor time |

Since 141a1fbe a batch job also yields to serving jobs once for each interruption, and not once for each failed epoch.

**Where it stands.** These are single runs on a machine whose other load varied between 50 and 140 on 32 cores, so they are rough.
With both scenarios on eight of those cores and the check's seed, `five_controllers` held, with recoveries of 13 to 36 s. **`nights_under_load` still broke `progress`.**
Its PageRank on URLs needs 10 to 20 s there to load its names again after any loss of a worker, which is longer than the gaps between faults. After the power loss it was still loading at 52 s,
19 of which had passed between the election and the first epoch. That needs less processor time for a cold JVM or for text ids; no limit or wait explains it.
