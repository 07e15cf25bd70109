# A controller that comes back with an old or empty disk

Date: 2027-01-04. Status: standing.

**The problem.** A ZooKeeper member votes with whatever its disk holds. A and B acknowledge a write
that C lacks; A stops; B comes back from a backup; B and C elect a leader without the write. B cannot
know that its disk is old, so every start has to be treated as if it were.

## Options

| Option | Why not, or why |
|---|---|
| `zookeeper.db.autocreate=false` | Read, not tried. It sees only an empty disk, and two empty members and an intact one never form a quorum |
| Rejoin only an ensemble that is already serving | Never recovers from a loss of power on all three |
| Ask the others, then start ZooKeeper | The member with the latest history can die between the answer and the election. This is `NO_FLOOR` in the model |
| Workers remember the highest record | Kept, in the engine, as a second line. Alone it misses writes that no worker has seen, such as an accepted job |
| **Ask the others, and check the winner of each election against their answers** | Chosen: `server.ensemble.VoteGuard` |

Until it has served once, a member acts on an election only if it has heard from all the others since
it started, and the winner's history reaches as far as any of theirs. It also renews the highest
promise that any of them has made. An empty disk is just a very old one, so first boot needs no rule
of its own, and an unreadable disk is moved aside once another member is seen to read its own. This assumes that
a write's last copy is not lost: two old disks and a lagging third lose it whatever we do.

## One member is dead and another restarts

The rule above would stop the cluster until the dead member is replaced. The survivor really cannot
tell this case from one where the other two went on without it.

- *Trust a refused connection as proof that the third was dead.* Rejected on paper: a firewall can
  refuse connections to a live process.
- *A quorum constraint.* Chosen. While the third is away, each of the two tells the other "from here on I join no
  quorum without you". The partner can then vouch for all that the third could know, and hands the
  constraint back to the restarted member. It lives in memory only, since a disk proves nothing.

A constraint has a price: if the partner now dies and the third returns, the two that are up must wait for
the partner. That is free when the third's process has ended, because it would have to hear from the
partner anyway, so a refused connection brings a constraint at once. A member that is merely paused could
have stepped in, so silence must last a minute. Time picks which case stays live, never what is safe.

**What waits**, and says so in its log: first boot, or a restart of all three, until all three answer;
two members lost at the same moment and only one back; a restart in the first minute of another's
silence; the first of two dead members coming back alone. If a machine is gone for good, starting a
controller at its address with an empty state directory ends the wait.

## What went wrong

- **ZooKeeper itself lost confirmed writes, with the guard working as designed.** Two soaks were clean;
  a third showed keys missing from later terms, and ZooKeeper logging a digest mismatch. A member
  that catches up by snapshot keeps its older log. As a leader it later sent that log, gap and all, to
  a member with an old disk, and a gap between epochs passes ZooKeeper's own check. Turning off only
  that way of catching up would have left, by the code, two more holes in truncation. So since f00a78a
  every member that joins takes a snapshot, which replaces all that it had. Takeover stayed at 0.4 to
  0.6 s (killed) and 2.3 s (paused) with a small record; it grows with the jars in it. The model could
  not have found this, since it assumes that catching up copies the leader's history.
- **One loss of power killed the cluster for good**, in an independent check. Snapshots were forced at
  start, but a new leader writes its snapshot again, in place and unforced, and that left 0 bytes. The
  member could not start; its files were to be moved aside once the others served; and they were waiting
  for it. Now every snapshot is forced and then renamed, and one readable member is enough to give up
  unreadable files.
- ZooKeeper's two epochs are bare digits. Flipped upwards, they make a stale history win, guard and all.
  They now carry a checksum, and a damaged one counts as the epoch of the last write: an old disk.
- Found by reading: from a damaged snapshot ZooKeeper falls back to an older one, and does not notice a
  log in between that is cut short. A member of three or five now treats that disk as unreadable.
- The guarantees first said that a restart beside a silent member waits "up to 60 s", and an independent
  check watched it wait for 300. The words were wrong: the minute must pass *before* the restart. After
  it no timeout is safe, because the two that are up see exactly what they would see if the restarted
  one had saved writes with the silent one and then lost them. Pledging after 3 s would pass that test,
  but stop the cluster whenever one member pauses briefly and another dies meanwhile.
- The first version reported a member's promise as of its last election. Writing the model showed that
  a would-be leader must report the epoch that it is *proposing*, or the restarted member forgets a
  promise that is still being counted. No process test had hit it. It is now `STALE_PROMISE_REPORT`.
- With a guard on all three members, Spin had not finished after 12 million states. A guard only holds
  its member back, so the model gives one to the forgetful member alone: 33.7 million states, 100 s.
- Five members also rejoin a majority that is serving without them. A silent member might still be
  counting a forgotten promise, so that path first waits 6 s, longer than a candidacy lasts. This one
  corner rested on timing and was not modelled. [The model for five](five-voters.md) showed the loss, and a rule
  without timing has replaced the wait. Three members have no such corner.

## Evidence

`faults/model/check`; `EmbeddedEnsembleIT`, whose old-disk and empty-disk tests fail with the guard
switched off; and `faults/ensemble/soak`, which runs three members in network namespaces under kills,
pauses, cuts and old disks. `soak SCRATCH 1 80 one-way kill-all` lost 230 of 2,027 confirmed writes
before f00a78a, and none of 2,010 after. Since then seven runs, the seeds that had failed among them,
have lost none of 22,641.
