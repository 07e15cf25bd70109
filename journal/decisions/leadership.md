# Leadership and the metadata store on ZooKeeper

Date: 2027-01-04. Status: standing.

Figures are from `bench/server/run`, on a 32-core machine whose load average was about 30.

**Who leads.** The usual recipe is an ephemeral node. But the controller that dies often holds
ZooKeeper's own leader too: the survivors elect, restart every session's timer, and only then expire
the dead one. By the code, the client also sleeps up to 2 s before it reconnects. So with an embedded
ensemble, the controller whose server leads is the leader: one election, no session, and a lone
controller has no timer that a pause could trip. An existing ensemble still uses an ephemeral node.
Curator had nothing left to do, and is not used.

| Leader's fault | Time to the next term (3 runs) |
|---|--:|
| SIGKILL | 0.34 to 0.40 s |
| SIGSTOP | 2.31 to 2.32 s |

Two of those seconds are the silence that we allow, so that a busy machine keeps its lead. A term also
outlasts an election that the same controller wins again.

**The fence.** Checking the term's version in each write stops a former leader, but not this leader's
own request that it gave up on and sent again: the first copy may land after a newer write
(`FENCE_BY_TERM_ALONE` in `faults/model`). So every write *sets* the term node on condition of its
version. That fences, orders, and tells a retry whether its first copy got through. One request is
under way at a time, and whatever queues behind it goes together in the next.

**No client port.** The first version (975c6a4) reached the embedded server through ZooKeeper's client
and mutual TLS. A class-loading trace showed 0.2 s in the JDK's cold handshake and 0.1 s in JMX, on the
path of every local run. Commit 95d2254 hands requests straight to the server, and closes the port.

| | Through the client | Directly |
|---|--:|--:|
| Launch to first term, 1 controller | 0.85 to 1.08 s | 0.34 to 0.44 s |
| The same, 3 controllers | 1.51 to 1.58 s | 1.29 to 1.43 s |
| 1 KB write, median (99th), 1 controller | 0.76 (2.9) ms | 0.55 (1.9) ms |
| The same, 3 controllers | 1.25 (4.3) ms | 0.83 (2.5) ms |

The price is that `node.ensemble` uses classes of ZooKeeper's server that are public but not promised
to stay. Run `EmbeddedEnsembleIT` before changing its version.

**Disk.** ZooKeeper does not force its snapshots, so purging old logs could leave nothing readable
after a loss of power. We force them first. Where it would exit, as on a full disk, only the server is
started again. Not handled: a lone controller whose last log entry is torn in a way that fails its
checksum keeps refusing to start, because that cannot be told from damage to a confirmed write.

**A leader that reaches only the user's ensemble.** The independent check cut a leader off from every node, but not from an outside
ZooKeeper. It stayed leader, and nothing moved until the cut was mended. Inside the controllers this cannot happen, since the vote takes the
same paths. Standing aside whenever no worker is heard would pass the leadership round for ever in a cluster without workers. So a leader stands
aside only once it has heard from no worker and no other controller for 5 s after giving them up, and takes the leadership again if it is still free 2 s later.
