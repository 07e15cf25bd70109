# Standard terms, and modules that say what they do

Date: 2027-01-05. Status: standing.
`Guard`, `Holders`, `Holdings`, `Inlet`, `Outlet`, `Poll`, `Roster`, `Tally`, `Workbench` and `Workshop` are no longer in the code.

**The problem.** The protocols were sound, but a newcomer could not read the engine. It had about sixty concepts, most with
invented names, and one module held the coordinator, the worker and everything between. One remote update passed 26 files.

## What changed

| Change | Commit |
|---|---|
| The modules of [the architecture page](../../docs/architecture.md). The coordinator's, the driver's and the worker's code are in separate packages, and the client needs no ZooKeeper | dce121fb |
| The field's terms for classes, fields and messages | dce121fb, 22607733 |
| Comments and test names in plain words. Each protocol has one file that opens with its states | 09988749 |
| One serializer for jobs' records and Tessera's own. Both encodings kept their bytes | ceb01e23 |
| Gson and the Prometheus client library write JSON and metrics | 2dbec5e1 |
| The jobs' tests moved into their module | ea2b7217 |

Commits before these use the old names. The rest of the journal has been changed to the new ones, except for a few classes that no longer exist.

| Before | Now | Before | Now |
|---|---|---|---|
| piece, `Holders` | checkpoint file, `ReplicaSet` | the record | metadata store |
| `Roster`, go-between | `FailureDetector`, heartbeat relay | seat | rank, or leadership |
| `Inlet`, `Outlet` | `InputChannel`, `OutputChannel` | parcel, order | message, command |
| lane | task thread | `Workshop`, `Workbench` | `ExecutorContext`, `ThreadContext` |
| `Tally`, `Holdings` | `Accumulators`, `CachedInputs` | bundle | partition group |
| ferry, landing, leg | propagation blocking: bin, buffer, pass | fan | mirrored vertex |
| pledge, `Guard` | quorum constraint, `VoteGuard` | `Poll` | `QuietRoundVote` |

## Lines of code

Java under `src/main` and `src/test`, without `bench/` and `examples/`. The figure in brackets leaves out blank lines, comments and imports.

| Commit | | Main | Tests |
|---|---|--:|--:|
| ce631d0 | The previous release | 57,688 (43,653) | 15,966 (11,659) |
| 3525b7b6 | Just before the reorganization | 91,492 (70,296) | 24,145 (17,882) |
| dce121fb | Just after the new layout | 92,105 (70,895) | 24,229 (17,960) |
| e56b040f | With the features added since | 103,611 (80,112) | 28,700 (21,359) |

**The aim of less code was missed.** The reorganization itself added about 600 lines. Merging the serializers removed a second
implementation but no lines (555 added, 503 removed), as the merged one also handles enums and maps. The rest of the growth is new features.
A search for methods and types that nothing calls found none. Of about 25 runs of six or more identical lines, the longest are
the unrolled loops of `WeightedSums`, which are [that way for speed](edge-layout.md); the others are mostly declarations and delegation.

The effect of the reorganization on speed was not measured by itself.

## A first reader

Someone who had only the repository then explained one update, one checkpoint and one recovery, all three correctly. The update took them
through 19 files, against 26 before and an aim of about ten; the architecture page lists the ten that matter. They found ten places where the documents
and the code differed, and 16 comments that gave a reason but left out the fact. Those were rewritten. Of the names that misled them, we changed those
around checkpoints and recovery: `saved` had meant "not yet committed", and `awaited()` could erase a checkpoint. `Plan`, `Fold`, `Step.send` and the several
meanings of "controller" and "slot" are left.

They also found bugs. The worst: a batch job's 12 s wait for the holders of its checkpoint ran on through an outage, so the first worker to return
had the checkpoint discarded (`AbsentHoldersTest`). And a failure in a pass was reported as one in the round before it.

## What the renaming broke

The compiler cannot check a name inside a string. `EmbeddedEnsembleIT` compared a role with the text of an enum constant that had been renamed,
so each of its 12 tests waited 90 s and failed. It now parses the text into the enum. To find others, we listed the strings in tests and scripts
that occurred in the main sources before the renaming and not after it. None of those was stale.

Running the tests with real processes in several JVMs at once exposed three races. Each JVM trained the start-up caches, and one could replace a jar under
another's training. And SLF4J printed a warning if two threads began to log at the same instant, where a test expects one line.
The third was over ports. Each JVM was meant to have its own slice of them, but Maven had replaced the variable that named the slice with nothing, and no test
noticed. Ports now come in turn from a counter in a shared file, and `FreePortsTest` fails without it.

## Planted bugs that survive a change

A planted bug is a patch to a copy of the sources. It matches tokens, up to a renaming of half of its identifiers, so it survives formatting and most renames.

Any change to the core also changes what each seed does. If a bug shows in a fraction p of runs, a search of n seeds misses it in about
e<sup>-pn</sup> of builds. Five bugs can show only in kinds of run that few seeds draw (1 or 3 in 13), so those kinds now have seed ranges of their own. The ordinary test runs 400
seeds of each, and the search for these bugs has the same limit.

| Bug | Runs that catch it | Missed before (estimated) | Missed now (estimated) |
|---|--:|--:|--:|
| Timeouts that count a node's own pause | 4 of 200 with only pauses | 5% | 0.03% |
| A slow worker left out although it is needed for copies | 6 of 200 with a slow machine | 1% | 0.001% |
| A processor judged by its load | 7 of 200 with a slow machine | up to 0.5% | 0.0001% |
| No epoch check (the rarest of the others that we measured) | 2 of 500 | 0.03% | 0.03% |

The alternative was to search more seeds. That would have hidden that the ordinary test could miss the same bug.
