# The final runs before 903bbe4f

903bbe4f is the last commit that changes the system. Most of these runs are of the two before it, since they found things that were then fixed:

- After 896ad8a1, only the Java client's path for checkpoints, the refusal of misspelt schemes and `cluster revoke` changed (1a2f8afe).
- After 1a2f8afe, only the number of workers that are asked about a mount changed.

All ran on one busy machine.

| What | Commit | Outcome |
|---|---|---|
| The 141 cases of the review of 13fc7636 | 896ad8a1 | 140 held. `small-blocks-are-read-with-zeroed-words` gave no verdict: 55 of its 60 runs finished in time, and none showed the bug |
| The same | 1a2f8afe | All 141 held |
| [The independent check](896ad8a1.md) | 896ad8a1 | **26 promises broken,** 61 held |
| Seeds, from 8,200,000 in each of the 11 ranges | 896ad8a1 | **One of 42,900 failed:** 8008200387, [an error of its invariant](../decisions/simulator.md) |
| Seeds, from 8,300,000 | 1a2f8afe | **Three of 100,100 failed.** 6008301548 was an error of its invariant. [19008303247](../bugs/job-fate/slow-worker-delays-each-short-job.md) and [8008307242](../bugs/copies/resets-make-repair-drop-a-copy.md) are known issues |
| Seeds, from 8,400,000 | 903bbe4f | All 30,550 passed |
| 600 simulated workers | 1a2f8afe | Exact, with one recovery |
| 1,000 simulated workers | 1a2f8afe | **Failed** [its bound on connections](../bugs/mounts/mount-poll-opens-too-many-connections.md) |
| The same, with the fix of 903bbe4f | | Exact, with one recovery and 71 connections |
| `./tessera demo` in a fresh clone | 1a2f8afe | Recovered, and finished |
| [What the fixes cost](../measurements/cost-of-the-fixes.md) | 896ad8a1 | About 2 ms for each update |
