# Three scenarios on few cores, on ffb42b58 and soon after

**`nights_under_load` still does not hold on three cores, nor `steadily_slow_worker` on two.** `renewal` now holds on two.
No update was lost or doubled, no read was stale, and no output was wrong.

These follow [the runs on 33b22c0c](33b22c0c.md). Each was `verification/faults/check PACKAGE DIR --seed SEED --only NAME`, unchanged, on a package with its start-up caches, and these are all the runs.
The cores belonged to a 32-core virtual machine with a load average of 50 to 220.

| Scenario | Seed | Cores | Build | Outcome | All moved again, at worst |
|---|--:|--:|---|---|--:|
| `nights_under_load` | 73019 | 3 | ffb42b58 | **Failed** `progress` 5 times, but got through all 37 faults | 58.9 s |
| The same | 73019 | 3 | Soon after, without parsing unchanged credentials | **Failed** `progress` twice, but got through all 37 faults | 53.1 s |
| `steadily_slow_worker`, with samples logged | 51877 | 2 | ffb42b58 | **Failed** `slow-machine` and `slow-worker` | |
| `renewal` | 51877 | 2 | With [certificates dated last](../bugs/credentials/certificate-is-dated-too-early.md) | Held | 14.9 s |

## `nights_under_load`

The frontier now leased in time after the power loss. What missed the 60 s were the nightly jobs on text ids, which show no progress until they have loaded.
In the first run, an import of about 50,000 links loaded in 35 to 51 s. A fault in that time starts the first load again, and one job took five minutes.
In the second, one job took four, across the power loss. The load on the machine differed, so two misses against five show no improvement.

In a profile of 10 s of the first run, event loops took 37% of the cores, and compilers 27%. No function of the JVM or the kernel took 2%.
Watching the heaps took 3%, and parsing unchanged credentials 2%. The latter is no longer done. The former stays, since a slower watch could miss the code that fills a small heap.

## `steadily_slow_worker`

The healthy workers got 29% of the time that they asked for, and the slow one 16%. That is 1.8 times less, where [the margin](../../docs/reference/faults.md#slow-machines) is 2.8, and healthy machines differ by up to 2.5.
A round took 0.23 s against 0.15. On two cores this fault is too mild to be told from an uneven cluster.

In [run D](33b22c0c-promises.md#the-failures-that-are-not-cases), on four cores, the worker was just under the margin, and rounds took 2.3 times as long to the end. That did break the promise on stragglers.
With a margin of 2, `RecordedSamplesTest` still names the right machines. It was not adopted: it is within the spread of healthy machines, a wrong verdict can cost a rollback, and it has not been tried on a real cluster.

## Later runs, on a984cfef and after

| Scenario | Seed | Cores | Build | Outcome | All moved again, at worst |
|---|--:|--:|---|---|--:|
| `nights_under_load` | 73019 | 3 | a984cfef, without start-up caches by mistake | Stopped after eight minutes, with no verdict | |
| The same | 73019 | 3 | a984cfef | **Failed** `progress` twice, but got through all 37 faults | 46.8 s |
| `steadily_slow_worker` | 51877 | 2 | With a margin of 1.5 for lags of 10 s | **Failed** `slow-machine` and `slow-worker` | |
| The same | 51877 | 2 | The same for lags of 5 s. That [broke another test](../bugs/job-fate/lagging-worker-is-never-left-out.md), so the margin is now 2.2 | Held | |

The load average was 60 to 130. Both misses were one import, across the loss of power. About 40 JVMs then start on three cores, and its epoch began after 39 s. It was still loading 50 s later, when the next fault struck.

On an idle cluster, starting an executor takes about 0.9 s of processor time, and such an import 2.5 s more in each. The quick compiler alone saves about a third, but slows long jobs.
Doing without huge pages, or without the replay of the training run's compilations, saved nothing beyond the noise. None of these was kept.
