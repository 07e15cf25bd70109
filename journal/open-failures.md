# Failures that are still open

Date: 2027-01-05. Status: standing.

190,000 new simulator seeds ran on e0dbc5b0, in six ranges. **Fifteen failed.** None gave a wrong result, but one showed a way to get one.
A seed replays exactly on that commit (`verification/simulation/simulate --trace SEED`). Any later change to a message's length shifts the timing, and may hide the failure.

| Seeds | What broke | What is known |
|---|---|---|
| 6002815015 | A lookup's reply did not decode | **Fixed.** A reply from a slow worker came late, by a detour, to an address that a new executor had taken, and every process numbered its requests from 1. Another reply could have decoded, with wrong values. The cause is read from the trace; the seed no longer fails, but that proves nothing, since the ids' length changed. `RequestClientTest` fails without the fix |
| 2812962, 2817894, 2869694, 2890082, 2903016, 2929974, 2932120 | `SavedMeansDurable`, `LostCopiesAreMadeAgain` | **Fixed.** See [under-replicated-files](under-replicated-files.md) |
| 5002805617, 5002813576 and two more of 5002800001 to 5002820000 | `JobsFinish`: a job failed, saying that a disk was full, though others had room | In the first, workers with full disks were taken back in turn, and the attempts for one round ran out |
| 2854725, 2897738, 8002801432 | `SlowWorkerIsLeftOut` | Not looked into |

On c9cf7c36, 10,000 seeds with text ids gave four more jobs that failed on a full disk (2002801998, 2002804148, 2002807487, 2002807794), and the 20,000 with backups passed.

On real processes:

- [One load of 40B links failed](main-job-on-vms.md#a-load-that-failed) on ids that could not be decoded.
- [The independent check](../verification/faults/results/e0dbc5b0.md) fails on progress, in `nights_under_load` and on real machines. Jobs on text ids [recover slowly](recovery-after-power-loss.md) when starved.
- Under bursts of faults on 38 saturated one-core VMs, a serving job saved nothing for 116 s, and in a second run for 169 s. Its recoveries took 11 to 30 s, and the bursts left it about 15.
- With six jobs at once on 100 VMs and no fault, a6a222aa left out healthy workers 16 times because "the NameNode does not answer". That is [mended](silent-datanode.md#a-starved-client) and held on 38 VMs, but was not run again on 100. `PatienceTest` holds its rule.
  The six jobs also took over two minutes to start.
- A graph with hashed ids in one partition, with `--memory 320m`, ran out of heap in `IdIndex` while loading, instead of being refused.
