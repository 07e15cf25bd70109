# Failures and leads that are still open

Date: 2027-01-07. Status: standing.

The bugs that have a test are in [the README's known issues](../docs/known-issues.md). Those here have none yet. Most come from reading the code, so confirm each first.

## Limits of fixes, with no test

- An HttpFS gateway that cannot list a file's blocks [cannot show that the file is still open](bugs/stores/webhdfs-unclosed-file-is-read-in-part.md).
- A Parquet file without its suffix that is cut to under four bytes [passes for text](bugs/input/parquet-cut-to-its-magic-is-read-as-text.md).
- `restore --jar` [does not check a table's value codecs](bugs/old-builds/restore-jar-with-other-partitioner-hides-keys.md).

## Leads that could give a wrong answer

- One file that is given through both `hdfs://` and `webhdfs://`, or through a fallback of viewfs, may count twice.
- A line of TSV that mixes spaces and tabs may be a bad record on only one of the parser's two paths.
- After a restore on another cluster, a job that follows a table sees its version numbers start again at 1. One that compares them may ignore new versions.

## Other leads

- A job that kept 1,400 MiB failed once on a worker of 2 GiB, beside two that kept 100 MiB each. What a job keeps may be overstated.
- If a job that has lent memory then borrows from a third, the third's shortage fails the first borrower, even if that is steady.
- `cluster renew` cannot replace credentials that are damaged.
- The check for open files on WebHDFS bypasses Hadoop's failover, so one failed request costs a recovery.
- `OverloadTest.jobThatKeepsLeavingOutWorkersBacksOff` passes with its own seed, but missed its limit of 1 s with two of twelve others.

## Progress

- **Starved cores.** `nights_under_load` [misses its time limits on three cores](../verification/faults/results/705956eb-nights.md), even of its own, where idle timers and cold JVMs take most of the time. Slower timers [help, but not enough](../verification/faults/results/33b22c0c.md).
  The limits that [79020be4](../verification/faults/results/79020be4.md) and [13fc7636](../verification/faults/results/13fc7636.md) missed look the same, as does one that [f0d84057](../verification/faults/results/f0d84057.md) missed. On real machines, under bursts of faults, a serving job of [e0dbc5b0](../verification/faults/results/e0dbc5b0.md) saved nothing for 169 s; that has not been run again.
- Python starts a long `top` again after 15, 30, 60 s and so on, so it needs [a long `timeout`](../docs/reference/saved-data.md#published-tables).

## The simulator

A seed replays exactly on one commit (`verification/simulation/simulate --trace SEED`). Any later change to a message's length shifts the timing, and may hide a failure.

The seeds that failed on e0dbc5b0 were [errors of two invariants](decisions/simulator.md#two-invariants-that-were-wrong), or have been mended: [too few copies](decisions/under-replicated-files.md), [full disks](bugs/copies/two-full-disks-fail-job.md), [a move that waited](bugs/job-fate/move-waits-for-stuck-checkpoint.md), and a late reply to an earlier process (`RequestClientTest`).
The false verdict of [a silent NameNode](decisions/silent-datanode.md#a-starved-client) has `PatienceTest`, and held on 38 VMs, but was not run again on 100.
