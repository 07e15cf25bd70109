# Two lost controllers' disks undid an acknowledged update, or stopped the cluster

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `two-lost-controller-disks-undo-update` and `two-lost-controller-disks-stop-cluster`.
With one of three controllers a moment behind, the other two lost their disks. The cluster then gave an old value with exit 0, or stopped for good.

**Cause.** ZooKeeper commits a write when two of three members have it, and that counted as saved. Jars and revocations had the same two copies.

## The fix

A write is now done only when it is on three disks (`WitnessedStore`).

- Usually those are the controllers'. The leader counts every member's acknowledgement, not only a majority's.
- While a controller is absent, or 0.2 s behind, a worker stands in for it. This *witness* is sent the whole store and then each committed write. One that dies, fails or takes a second is replaced.
  A worker on the machine of a controller that has the write counts only if there is no other; names are looked up to tell.
- The store names the few workers that may be witnesses (`Roster`), so a controller that falls behind already knows whom to ask. It also names each controller's disk, and its latest start.
- A new leader answers nothing until it has caught up (`Takeover`). If two controllers have run on, their store is whole, and it begins at once. Otherwise it asks the roster's workers, and takes over any later copy.
  If two disks are new it waits for all of them, and asks every live worker too. If the controllers only restarted it waits for 10 s at most, unless some worker has seen more than the store has.
- A term does nothing before its first write is done. So what it inherited is on three disks before a file is deleted because of it, and its number is above that of every term that ever acted.
- A jar that only two controllers have goes into the store, until the third has fetched it.

| Option | Why not |
|---|---|
| Wait for all three controllers | One dead controller would stop the cluster |
| Send every write to workers | Every cluster would pay for it always, and depend on workers' busy disks |
| Let any worker be the witness | After two lost disks, the leader would have to hear from all 600 |
| Send the witness only what the third controller lacks | A new leader does not know what that is |

**Tests.** `ControllerDisksTest` loses two disks at the moment of an acknowledgement, over 100 seeds in which witnesses and leaders fail first; `-Dseeds` asks for more.
Every simulated cluster of three controllers now runs the protocol. `EmbeddedEnsembleIT.aWriteIsOnAllDisksOnlyOnceThePausedMemberHasIt` covers the real acknowledgements, and `WitnessChoiceTest` workers that share a controller's machine.

## Costs

- **Speed.** A write waits for the slowest of three disks, not the second. Two noisy runs of each build, with six nodes on four cores and one disk, and 500 updates one after another:

  | | 13fc7636 | Now |
  |---|--:|--:|
  | Median update | 21 and 22 ms | 24 and 25 ms |
  | The same, with a controller paused | 16 and 25 ms | 24 and 31 ms |
  | First update after that pause | 17 and 21 ms | 178 and 236 ms |
  | First update after the leader is killed | 0.8 and 1.0 s | 1.2 and 1.7 s |

  Each new witness is sent the whole store, so the last two grow with it. It was not measured on a large cluster.
- **Availability.** With a controller away and no worker able to write, nothing is acknowledged, once a cluster has had three workers. A restart of two or three controllers waits up to 10 s for workers.
  After two lost disks the leader waits for the named workers, on up to seven hosts, at least one of any name, and 5 s after the last that arrives; `docs/operations.md` says what to do if one is gone for good.
- **Room.** While a controller is away, new jars must fit in the 128 MiB of metadata. A witness keeps its last copy, of up to three times the store's size plus 8 MiB, and two while one replaces the other. The leader keeps the store in memory once more.
- **Format and protocol.** Format 6 adds the entries `lineage`, `roster` and `jar-DIGEST`, and a worker's directory `metadata-copy`. A store of an earlier build gains them at its first term.

**What it does not cover.** A disk that is put back from a snapshot ([but not from copied files](restored-controller-files-pass-for-a-restart.md)) looks like one that was only restarted. If two are, while the third controller was behind, and the witness stays away for 10 s,
then every controller's disk is old, and only the [check for old stores](restarts-defeat-rollback-check.md) is left. With one controller, or an ensemble of the user's, nothing has changed.

**Earlier results.** Only a cluster that lost two controllers' disks at once is affected. It may lack what was acknowledged in the last second before that.
