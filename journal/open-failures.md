# Failures and leads that are still open

Date: 2027-01-06. Status: standing.

The bugs that have a test are in [the README's known issues](../README.md#known-issues). Those here have none yet. Most come from reading the code, so confirm each first.

## Progress

- **Starved cores.** `nights_under_load` [misses its time limits on three cores](../verification/faults/results/705956eb-nights.md), even of its own, where idle timers and cold JVMs take most of the time. Slower timers [help, but not enough](../verification/faults/results/33b22c0c.md).
  The limits that [79020be4](../verification/faults/results/79020be4.md) and [13fc7636](../verification/faults/results/13fc7636.md) missed look the same, as does one that [f0d84057](../verification/faults/results/f0d84057.md) missed. On real machines, under bursts of faults, a serving job of [e0dbc5b0](../verification/faults/results/e0dbc5b0.md) saved nothing for 169 s; that has not been run again.
- Python starts a long `top` again after 15, 30, 60 s and so on, so it needs [a long `timeout`](../docs/reference.md#published-tables).

## The simulator

A seed replays exactly on one commit (`verification/simulation/simulate --trace SEED`). Any later change to a message's length shifts the timing, and may hide a failure.

The seeds that failed on e0dbc5b0 were [errors of two invariants](simulator.md#two-invariants-that-were-wrong), or have been mended: [too few copies](under-replicated-files.md), [full disks](two-full-disks-fail-job.md), [a move that waited](move-waits-for-stuck-checkpoint.md), and a late reply to an earlier process (`RequestClientTest`).
The false verdict of [a silent NameNode](silent-datanode.md#a-starved-client) has `PatienceTest`, and held on 38 VMs, but was not run again on 100.
