# Copies, drains and reads, checked under load

Date: 2027-01-10. An independent check of [one-verdict](../decisions/one-verdict.md), [controller-as-third-disk](../decisions/controller-as-third-disk.md), [job-clock](../decisions/job-clock.md) and [remembered-completions](../decisions/remembered-completions.md), from d6acc923 on.

## Promises and runs

The promises are the rows on copies, `drain`, `notice` and `reads-go-on` in [promises.md](../checks/how-promises-were-checked.md). Above all: what was acknowledged survives any two disks; no read is stale or undone; silence lowers no copies; reads go on while updates wait, and `status` says why.
Each run had three controllers, seed 1, and five cores of a busy machine. **No record shows a lost update, or a stale or undone read.** A read from which one update was removed by hand was caught.

| Scenario | Faults | Updates, reads, discoveries | Verdict |
|---|--:|--:|---|
| `copies_after_deaths_and_drains` | 18 | 7,877; 4,524; none | Held |
| `three_shared_machines`, stopped early | 4 | 1,517; 12,190; 2,170 | **Failed:** [the frontier answered no query](../bugs/copies/frontier-queries-waited-after-every-recovery.md). Fixed. Lost URLs could not be judged |
| The same, after that fix | 9 | 2,856; 11,085; 5,640 | **Failed:** `status` gave no reason while updates were turned away (fixed), and a second `drain` of a dead worker was refused (open) |
| The same, after both fixes, without the second `drain` | 9 | 3,618; 9,571; 6,700 | Held |
| `third_copy_on_a_controller`, stopped early | 19 | 8,472; 7,578; 17,160 | Not judged to its end: the check's own mount namespaces kept a disk dead after a power loss |
| The same, with the check mended | 25 | 5,214; 4,882; 14,080 | Held |
| `third_copy_in_a_store` | 13 | 6,028; 5,614; 12,140 | Held |
| `reads_beside_a_bad_disk` | 10 | 3,697; 6,175; 5,320 | Held |
| `fourth_copy` | 12 | 2,797; 2,556; 8,860 | Held |

A PageRank of 144 s met a paused leader and a power loss of all machines. Its events' times kept the same distance from the wall clock throughout, to 0.1 s. That run was stopped before its trial of 1,024 completions of one URL had ended, so it says nothing of those.

Not run: a change of leader during a load; the other scenarios of `copies.py`, `last_copies.py` and `operations.py`; old disks; HDFS and S3; large tables, and so the fourth copy's effect on a stall.

## Left open

The repeated `drain`, the first checkpoint's time and the repeated events have since been mended; see `ThreeDisksTest` and `ServingStallTest`.

- A second `drain` of a dead worker exits with 2, though the first worked, and so would one whose reply was lost. A fix must record the name, and `DrainedMeansUnneeded` must then allow the repeat.
- By reading: a leader that never heard a lost worker does not record its process as drained. If it was only cut off, it gets work again when it returns.
- A serving job's `lost_seconds` leaves out the 3 s in which silence is noticed, as documented. Once it also left out 3.6 s that the first checkpoint took: clients waited 7.2 s, and it said 0.3.
- A job that waits for the only holder of its files repeats `bad_copy` for each of them: two jobs gave about 190 events a second.

## The changed tests

| Test | Verdict |
|---|---|
| `CopiesTest`, `MembershipTest`, `RepeatedCompletionTest`, `OldCheckpointFilesAreRemoved`, `DurableCopies`, `FailureChecker` | As strict, or stricter. "At least three holders" has its upper side in `ControllersOnlyStandIn` |
| `ChainCompactionTest`, `PlantedBugsTest` | The same assertions, and the same bugs |
| `SavedMeansDurable` | Weaker by one copy beside a store. `AcknowledgedSurvivesTwoDisks` makes up for it, and its exemption is only for files that the store still has |
| `DrainedMeansUnneeded` | As strict for every drain that used to be accepted. No invariant checks that of a lost worker, only `ThreeDisksTest` |
| `CopiedClusterTest`, with a wait before the kill | The old test was wrong: it demanded more than the documented second, and failed 3 of 20 seeds at 8e82dd9b (6 at d6acc923). With 1 s or 2 s, none of 40 failed. It now waits 1 s, not 2 |
| `LoadJobs`, `TextIdJobs`, `odd_graphs.py`, `write_edges`, which now state their dialect | The same data, draws and assertions. Longer lines change what the seeds of `LoadJobs` do, and no longer cover whole numbers as weights |
