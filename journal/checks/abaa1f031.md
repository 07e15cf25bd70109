# An independent check of abaa1f031

Date: 2027-01-10. Status: standing.

Someone who wrote none of the product checked abaa1f031 against [its promises](../../verification/faults/promises.md).
**No answer was wrong, and nothing that was acknowledged was lost.** An earlier build [gave stale reads](#stale-reads-from-a-cluster-that-was-cut-off), which is mended.

Three small changes to the product came after it: when a slow worker is named, which records are written as differences, and the Python client's removal of old results.

A whole run of the check bears on 169 of 226 promises, 68 of them in part. **The runs below bear on 80,** some of them only in part, since the older scenarios were not among them.

## What ran

Real processes, each with its own network namespace and disk, on six to nine cores of an overloaded machine. The scenarios and the main cluster had only the JVM's first compiler, but for the first run of `names_between_machines`.

| Part | Seed | Faults | Outcome |
|---|--:|--:|---|
| A main cluster | 61703 | 41 | Held. Once the load took 59.7 s to move again, of 60 allowed |
| `reserves_on_bad_hardware` | 6171 | 21 | Held |
| `parts_written_twice` | 6171 | 8 | Held |
| `names_between_machines` | 6171 | 7 | Held, [once its aim was replaced](#two-tests-were-wrong) |
| `spilled_ledger`, `spilled_objects` | 6171 | 8 each | Held |
| `spilled_frontier` | 6171 | 10 | Held |
| `successor_of_a_cut_off_cluster`, `successor_of_a_paused_cluster` | 6171 | 2 each | Held |
| `successor_after_a_power_loss` | 6171 | 3 | Held |
| `giving_way_on_bad_hardware` | 6171 | 9 | Held |
| `owners_outlast_faults` | 6171 | 3 | Held |
| `verification/upgrade/check` from stored formats 5, 8, 9 and 10 | | | 42 of 42 each. Those from 8 and 9 [ran twice](#two-tests-were-wrong) |

The 122 faults included 20 power losses, 36 cuts of the network, 14 pauses, 14 empty disks and 8 old ones. 33 struck the leader.

The records hold 11,148 saved updates, 2,584 of unknown outcome and 8,768 reads; 19,322 discoveries, 26,336 leases and 25,998 completions; 231 batches and deletes in a second crawl, with 39 listings and 3 exports;
38 published versions and 5,099 reads of them; 50 batch jobs with 51 moves among all jobs; and 10 restored backups.

## Stale reads from a cluster that was cut off

On ab0fbc26a, an empty file system was mounted over the store on every machine of a cluster, and a successor was started with `--from-store`.
The old cluster should have stopped answering after 30 s. It answered for at least 138 s, also under a restarted leader: 87 times an acknowledged update was missing from a read, and 151 reads of a table gave a replaced version. No update was lost.

A look that found no owner in the store still renewed the lease. 5bbbc464b takes such a store for one that is away. The scenario now also gives the old cluster an empty, writable store, and holds.

## Two tests were wrong

Both were replaced after they failed on this build, and keep their claims.

- **`names_between_machines`** gave the right ranks through five faults, but only one struck a load, and it demands three. It aimed by a first load of 42 s, and later ones took 7 to 15. It now aims by the shortest.
- **The upgrade check** took its frontier's port from the range of outgoing connections. From format 9, the old release found the port in use, so nothing was checked.
  From format 8, no gateway could bind it after the restart with two erased disks, so 41 of 42 held. Started again, that cluster gave all 14,787 expected lines. What held the port was not seen. The port now lies below that range, and the second run from format 8 used it.

Before that, the check's disks of 512 MiB made every frontier full, so no main cluster could pass under stored format 11. They now have 1 GiB.
The new scenarios' first runs also showed mistakes of their own: two claims looked for the wrong words, and a client's patience ran out in a slow listing, or while no cluster was meant to answer.

## The checker can fail

Bugs were planted one at a time in builds from ab0fbc26a to just after 5bbbc464b, but for the two of the frontier's full disk and deleted queues, which shared a build. Nine of 13 were caught.

| Planted bug | Scenario | Verdict |
|---|---|---|
| A worker keeps its draft of a partition after the move is cut off | `reserves_with_a_store` | `tolerated`. A later build without it held on that seed |
| The aggregates of a run that was dropped count | `parts_written_twice` | `one-run-counts` |
| A borrower's run counts after the owner's has won | The same | `one-run-counts` |
| An inbox lacks the names of a seventh of the tasks | `names_with_a_store` | `tolerated` |
| Every merge of spilled runs drops its tombstones | `spilled_objects` | `exactly-once` |
| A full frontier takes new URLs | `spilled_frontier` | `full-is-not-failed` |
| An export omits each partition's last batch | The same | `export-exact` |
| An update is confirmed before the store has its record | `successor_after_a_power_loss` | `from-store` |
| A lower job goes on once the higher has started | `giving_way_on_bad_hardware` | `gives-way` |
| An export includes queues that were just deleted | `spilled_frontier` | **Missed.** Their URLs are probably gone a round later |
| A sight of the store is trusted for two days | `successor_of_a_paused_cluster` | **Missed.** The woken cluster still answered no read |
| An owner's aggregates count if it loses at the very last step | `parts_written_twice` | **Missed,** also with a run that ends after its rival, which was added for it. That run is probably dropped sooner |
| An inbox loses one task's block if it comes second | `names_with_a_store` | **Missed.** It may never have come second |

## Not checked

- On this build: the older scenarios, a second main cluster, `names_with_a_store`, `reserves_with_a_store` and `successor_of_a_running_cluster`. The last two held on a70c2d3b8. The first has run only with planted bugs.
- A main cluster on a70c2d3b8 was stopped after about six faults, so it has no verdict. Its last publication failed, apparently as it was stopped; its logs were not kept.
- HDFS, S3, more than six workers, and stepped clocks.
- Every promise that the list marks ○, or names after "Not".
- `status --json` and the HTTP API do not show in a job's entry that a frontier is full. The command's text does.
