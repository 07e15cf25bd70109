# An epoch starts from one record

Date: 2027-01-09. Status: standing.

## Problem

A job's checkpoint is held twice on the leader. `JobMetadata.checkpoint` is what the metadata store is about to have, and `Dataset.recorded` what it is known to have.
An epoch read both, and [they disagreed during an erasure](../bugs/job-fate/given-up-checkpoint-is-restored-under-round-0.md).

## Options

| Option | Verdict |
|---|---|
| Clear `recorded` at once too | Not built. Workers would delete files that the metadata store still names, and the next leader may read that record |
| Queue the erasure with the dataset's other writes | Chosen. No epoch begins while that queue holds anything |
| Read one manifest, once, for the round, the history and the files | Chosen as well. A stale manifest then gives a consistent job |

After the restore, the epoch compares its checkpoint with both holders. A mismatch fails the job as an error and not as a violation, so that a serving job can be resumed.

The job's other entries were read for the same mistake. Its ending has two forms, and each reader takes the one that it needs. Its inputs, owners and pins have one form, and are written before any checkpoint that relies on them.
The copy in `--store` [outlived the erasure in an upgrade](../bugs/old-builds/upgraded-job-uses-its-old-store.md).

## Why the simulator missed it

Tables go wrong only if the files return during one short epoch, and faults ended only on timers. In the seeds from 63,000,000,000, some faults end on the next write or erasure of a checkpoint.
300 of those seeds gave up 16 checkpoints. `EpochsStartFromOneRecord` compares what workers are told to restore with the job's events, so it needs no wrong table.

A first directed test took the whole shared store down, and its job never gave the checkpoint up. Failing only the reads does reach that.
