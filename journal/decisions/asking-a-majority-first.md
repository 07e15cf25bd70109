# A process asks a majority of the controllers before it trusts a node

Date: 2027-01-10. Status: standing.

**The problem.** Revocations spread by flooding, so a process that had not yet met a valid node trusted a revoked one at a controller's address. It sent that node its requests, believed the answers, and noted whatever serials it made up.

**The rule** is in `RevocationQuorum`, and in `_revocations.py` for Python. A process needs the lists of a majority of the controllers, none of whom is on any of those lists. It believes only those lists, so a revoked node cannot shut the others out by naming them.

| Option | Why not, or why |
|---|---|
| Ask the leader | The revoked node says that it leads |
| Signed lists | The authority's key is not on the controllers, and an old list is as well signed as a new one |
| Count certificates, not addresses | The controllers usually share one |
| A request to each controller before the first | A handshake more for each, and a thousand workers may start at once. Python does that, in parallel, since it has one connection at a time |
| **Each node opens a connection with its list, and the network holds all other frames** | Chosen: `TrustGate`. Clients, workers and controllers dial every controller anyway, so there is no new connection, and one place serves them all |

Only the greeting passes the gate. It holds no secret, and lets a node of another release say so. A client that loses its last connection asks again, since nobody would have told it of a revocation meanwhile.
Executors do not ask: they follow their worker's list.

**Without a majority,** `status` used to repeat what a lone controller said. It now says itself which controllers are missing, and what to do.

**A cluster that has grown** can work with only one of its first three controllers, but a process with the old file cannot start then. Believing that one's list of five was rejected: a revoked node would name two more addresses of its own, on any cluster of three.

**On an outside ZooKeeper** one controller is enough to lead, so a majority cannot be demanded. The others get a second to object, or less if they refuse connections.

**The cost.** Eleven alternating runs of `status` on a local cluster of three controllers, on three cores of a busy machine:

| Milliseconds: least, median, most | Before | After |
|---|--:|--:|
| The command | 536, 572, 663 | 547, 566, 680 |
| Python's first call | 17, 21, 27 | 29, 35, 49 |

Python asks again when it opens a connection more than 5 s after the last answer of a majority.
