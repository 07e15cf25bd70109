# `nights_under_load` on three cores of its own, on 705956eb

**It still does not hold: it failed `progress` twice.** It got through all 37 faults. No update was lost or doubled, no read was stale, and no output was wrong.

This is the only run: `verification/faults/check PACKAGE DIR --seed 73019 --only nights_under_load`, unchanged, on a package with its start-up caches.
Unlike in [the earlier runs](ffb42b58.md), no other work was assigned to its three cores. The other 29 cores of the virtual machine were busy, with a load average of up to 220.
All of the usual load moved again after 22.2 s in the median, and 44.1 s at worst.

Both misses were one job, which ranks a saved graph of 50,221 links with URLs for ids. It ran no round in 114 and 100 s without faults, where 60 are allowed.

| Seconds after its submission | |
|--:|---|
| 1 to 17 | One controller is paused, and the leader is killed |
| 35 | Its first load begins |
| 48 to 58 | Three workers fail in turn. The load begins again after each |
| 85 | All machines lose power. The load, which had run for 26 s, is lost |
| 118 | The load begins again, after about 40 JVMs have started |
| 164 | It has loaded |
| 167 | Its first round ends |

There are two causes.

1. **New JVMs share too few cores.** The last load took 46 s, beside the recoveries of four other jobs. Earlier in the run, executors that were already running imported the same links in 7 s.
   The power loss alone thus cost 81 s. The two serving jobs were back after 34 and 54 s.
2. **A first load with text ids keeps nothing across a fault.** So about 45 s of loading were lost. `InterruptedLoadTest` shows this in the simulator, and that a load of numbers does keep what it has read.

Neither was fixed. Mending the second alone would not have met the limit, since a loss of power also ends a load of numbers. [What was tried against the first](ffb42b58.md#later-runs-on-a984cfef-and-after) saved too little.
The start-up caches are trained on numbers only; training on text ids too has not been tried.
