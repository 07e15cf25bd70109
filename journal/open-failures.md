# Failures and leads that are still open

Date: 2027-01-06. Status: standing.

The bugs that have a test are in [the README's known issues](../README.md#known-issues). Those here have none yet. Most come from reading the code, so confirm each first.

## Leads that could lose data or give a wrong answer


## Progress

- The check of [79020be4](../verification/faults/results/79020be4.md) missed two time limits in one run, and that of [13fc7636](../verification/faults/results/13fc7636.md) some in `children_alone`. Both were on overloaded cores, and held with less load. Overload was not proved to be the cause.
- [The check of e0dbc5b0](../verification/faults/results/e0dbc5b0.md) failed in `nights_under_load`, and on real machines: under bursts of faults a serving job saved nothing for 169 s. Jobs on text ids [recover slowly](recovery-after-power-loss.md) when starved.
  None of this has been run again since [the rules for a job's failures](two-full-disks-fail-job.md) changed, and the idle timers still cost as much.

## Limits

- `cdlp` and `lcc` cannot serve one vertex with 2^31 edges. The tables of `--seeds` are not reserved.
- [Renumbering a saved graph](renumbering-reads-disk-for-each-link.md) is very slow beyond a third of the heap.
- A graph with hashed ids in one partition once ran out of heap in `IdIndex`, with `--memory 320m`. That could not be repeated with 1.0 to 2.8 million ids.
- [One load of 40B links failed](main-job-on-vms.md#a-load-that-failed) on ids that could not be decoded. [The damaged blocks](small-blocks-are-read-with-zeroed-words.md) would explain it, but that is not shown.

## The simulator

A seed replays exactly on one commit (`verification/simulation/simulate --trace SEED`). Any later change to a message's length shifts the timing, and may hide a failure.

The seeds that failed on e0dbc5b0 were [errors of two invariants](simulator.md#two-invariants-that-were-wrong), or have been mended: [too few copies](under-replicated-files.md), [full disks](two-full-disks-fail-job.md), [a move that waited](move-waits-for-stuck-checkpoint.md), and a late reply to an earlier process (`RequestClientTest`).
The false verdict of [a silent NameNode](silent-datanode.md#a-starved-client) held on 38 VMs, but was not run again on 100.
