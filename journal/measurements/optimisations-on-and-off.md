# Ten optimisations, on and off

Date: 2027-01-05. Status: standing.

**The problem.** A review listed ten optimisations with little or no measured gain, about 2,000 lines in all. The rule is now that
an optimisation stays only if it saves 5% of a job, or protects a promise or the owners of hot keys.

**The method.** ab46c19e was given a switch for each, and ran with TLS and a checkpoint every 5 rounds. Variants took turns on the same machines.
To save machine time, switches that act on different phases were turned in the same run, and each is judged by its own phase.
Runs on 100 VMs are single, and VMs drift by 10% within minutes, so a difference under that is not resolved.

| Optimisation | Its case | On | Off | Verdict |
|---|---|---|---|---|
| Totals as differences from the last round | 2.4B `web` links on 16 one-core VMs: a plain round, s | 1.24, 1.39, 1.39, 1.49 | 1.35, 1.39, 1.48 | Removed in 3b77134e |
| | The same: MB sent in a round | 16 | 28 | |
| Combining at relays (with the differences) | 500M `rmat` links on 100 VMs in a grid, warm: the job, s | 34.1 | 34.8 | Removed in 5ce8f3bb |
| | With three hubs: the job; a round | 25.4, 25.8; 0.29, 0.31 | 25.4; 0.35 | |
| | The most that a worker received, over the median | 1.03 | 1.04 | |
| Bins of 4 bytes | 16 VMs: a plain round, s | 1.24, 1.39, 1.39, 1.49 | 1.46, 1.46, 1.49 | Removed in 1952ac59. Its purpose was memory, and bins are now bounded |
| Shares by speed | The same: the load, s | 42, 45, 48, 49 | 47, 47, 49 | Removed in 7fe50b66. A fast machine now claims more splits |
| Postponed internal edges | 500M `web` links, 4 workers of 4 threads on a quiet machine: the job, s | 11.6, 12.0, 14.9 | 11.5, 11.8, 11.8 | Removed in e0ea8e46 |
| Two hops for light rounds | 200 empty rounds on 100 VMs, without the vote: the job, s; a round, ms | 26.2; 84 | 40.9; 158 | **Kept** |
| The vote that ends a round without messages | The same, with two hops | 22.1; 64 | 26.2; 84 | **Kept** |
| Higher compile thresholds | See below | | | Removed in eb905e93 |
| Compiler directives | See below | | | **Kept** |

The delay before saving a restored checkpoint again went with that save itself, and the special cases for slow machines went with
[the old judge](../decisions/judging-machines.md). Neither was timed alone. Formatting doubles is in [the output's entry](../decisions/parquet-output.md).

With the differences, the executor used 0.06 s more in a round and the network 0.07 s less. So on these VMs coding a byte costs about as
much as sending it. Combining at relays did shorten a round with hubs by a seventh, but not the job, and no owner of a hot key needed it.
It was not timed on 600 or 1,000 machines, where rows are longer and it would combine more.

## The compiler

Seconds for the job, three runs each, in turn on a quiet 32-core machine. The first figure of the first row is a cold start.

| | 500M `web` on 16 cores | 67M `web` on one core | `paths` on a 900 x 900 grid |
|---|---|---|---|
| Tuned thresholds, directives | 14.9, 12.0, 11.6 | 18.6, 17.1, 17.3 | 15.3, 20.1, 18.2 |
| Default thresholds for the quick compiler | 11.3, 12.1, 11.3 | 16.4, 17.0, 15.8 | 14.7, 17.4, 16.9 |
| **Default thresholds, directives** | 10.8, 11.1, 11.0 | 16.5, 16.1, 15.5 | 16.4, 17.8, 15.4 |
| The same, without the rules against inlining | 11.7, 11.8, 12.2 | 19.6, 18.2, 18.2 | 16.6, 17.7, 18.8 |
| The same, with no directives | 11.6, 11.7, 12.2 | 17.0, 18.3, 18.2 | 16.5, 18.3, 18.3 |

**Wrong guess: that the directives could go too.** They name 75 methods in strings, and every rename breaks one. But they save 6% on 16 cores
and 12% on one. The thresholds, which had been tuned for exactly the middle column, were no longer a gain even there.
