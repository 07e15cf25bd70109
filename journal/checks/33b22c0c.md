# Four scenarios on few cores, on 33b22c0c and soon after

**`nights_under_load` does not hold on three cores, and `renewal` and `steadily_slow_worker` do not on two.** `steered_frontier` held.
No update was lost or doubled, no read was stale, and no output was wrong.

Each run was `verification/faults/check PACKAGE DIR --seed SEED --only NAME`, unchanged, and these are all the runs. Nothing else was given those cores,
but they belonged to a 32-core virtual machine with a load average of 110 to 165.

| Scenario | Seed | Cores | Build | Outcome | All moved again, at worst |
|---|--:|--:|---|---|--:|
| `nights_under_load` | 73019 | 3 | 33b22c0c | **Failed** `progress` 4 times, and stopped after 20 faults | 63.8 s |
| The same, to measure the threads | 73019 | 3 | 33b22c0c | **Failed** `progress` 4 times, and stopped after 20 faults | 66.7 s |
| The same | 73019 | 3 | 33b22c0c, with executors that compile later | **Failed** `progress` 6 times, and stopped after 20 faults | 75.6 s |
| The same | 73019 | 3 | Soon after, with slower timers | **Failed** `progress` twice, but got through all 37 faults | 46.5 s |
| `steered_frontier` | 73019 | 3 | 33b22c0c | Held, through 11 power losses | |
| `renewal` | 51877 | 2 | Soon after | **Failed** `tolerated` and `output-untouched`, for one command | 20.8 s |
| `steadily_slow_worker` | 51877 | 2 | Soon after | **Failed** `slow-machine` and `slow-worker` | |

## `nights_under_load`

The cores were hardly ever idle. After the power loss the frontier leased nothing within the 60 s allowed, and an import of 50,000 links with URLs for ids took 49 to 81 s to load, which is longer than the gaps between faults.
About 30 executors ran at once. Their event loops took about a quarter of the processor time, and their compilers a fifth. The workers' and controllers' loops took another 12%.
An idle cluster of six workers and twelve executors took a core soon after it started, and 0.6 of one a little later, with a flat profile.

Neither experiment was kept. Compiling later only moved time from the compilers to the loops. Slower timers helped: heartbeats every 0.4 s, samples of health every second, and five other timers 4 to 10 times slower.
But the jobs on text ids still missed two limits, and those timers also set how soon a slow machine, a full heap or a missing controller is noticed, which was not tested with them.

## `renewal`

The scenario issues credentials that last 40 s, and then renews them. Each `cluster renew` took 15 s on these cores from dating its certificate to writing it, so the second was written 13 s after the first had expired.
A `tessera run` that followed a job meanwhile exited with 1, and said why. Its job went on, and wrote the right output. Every node took up the new credentials.

## `steadily_slow_worker`

The worker that ran a seventh of the time was never named. Four workers shared two cores, so the healthy ones got half a core at best, and a round took only 0.21 s against 0.15.
A processor counts as slow when the median worker gets [three times as much](../../docs/reference/faults.md#slow-machines). No samples were logged, so that this threshold was the cause is an inference.
An independent check on four shared cores logged them, and found the worker right at it.
