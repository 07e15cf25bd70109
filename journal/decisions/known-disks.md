# A leader that may lack records waits for every known worker

Date: 2027-01-09. Status: standing only where leases or a copy spare the operator; otherwise replaced by [waiting for an operator](waiting-for-an-operator.md).

**The problem.** While one of three controllers is behind, only [workers' marks](five-voters.md) show that the other two have lost writes. A leader answered before it had heard those workers, and so [served an old table](../bugs/controller-disks/two-old-disks-serve-an-old-table-as-current.md).
The options were weighed on paper; only the chosen ones were built.

| When to wait | Why not, or why |
|---|---|
| After every restart of a majority | One dead worker would stop a cluster that had only lost power |
| When two disks are empty | It misses backups that were put back, and a second restart hides it |
| **Unless a majority votes with the disks that the records name** | Chosen: `KnownDisks` and `DiskId`. A leader that waits writes nothing, so no restart ends the doubt |

| For whom | Why not, or why |
|---|---|
| All but two, since three workers save a mark | The first plan, and a wrong guess. One worker may be all that was up, and a write goes on 200 ms after the first has saved the mark |
| Workers by name | One whose disk is not mounted has the name, and no mark |
| **Every worker's disk that was heard in the last minute of the records** | Chosen. `tessera drain NAME` is an operator's word that one is gone |

Three details came from reading. A member that gives up its history for another branch gets a new id. Only heartbeats and ids from after the election count, since a paused survivor has older ones.
And a term outlasted an election that its leader won again, with no check at all; it now does so only with a majority of its earlier disks.

**The cost.** After two of three controllers and any worker have lost their disks together, an operator must drain that worker, unless the third controller [can prove that it missed nothing](write-leases.md). The same holds after the controllers' directories are copied while workers are replaced.
The leader writes once more whenever workers join or have been away for a minute.

## What no rule can fix

In each row the nodes that are up see the same in both columns, so whatever they do is wrong in one.

| They should wait if | They must go on if |
|---|---|
| Two disks went back in place, as snapshots of block devices do, the third controller was behind, and the workers that know are away | Power was lost, and some workers never return |
| Two disks are lost, and only workers that the third controller never knew saw the later records | Two disks are lost while all three were up, and every known worker is back |

Records that 0.2.0 wrote name no disks, so [the workers' recorded names stand in](../bugs/controller-disks/upgrade-serves-an-old-table-as-current.md).

## Two lost disks while one of three controllers is down

`two-lost-disks-with-a-controller-down-lose-updates` asks that the update survive. It must then be on a third disk when it is acknowledged.

| Where | Why not |
|---|---|
| The third controller | It is down. One dead machine would stop the cluster for good |
| A worker, as a log or as files that describe themselves | That is the witness, with [its thirty bugs](five-voters.md) |
| The `--store` | The case has none |

There is no other disk. So the cluster stops and says why, and five controllers are the remedy.
