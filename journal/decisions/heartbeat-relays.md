# Heartbeats through relays

Date: 2027-01-04. Status: standing.

**The problem.** Every worker sent its heartbeats to every controller. With 1,000 simulated workers a controller held
1,001 connections and took in 1,181 messages a second. Nothing else did that: plans, jars, orders, aggregates, shared
values and checkpoint reports pass between the leader and the root of the tree alone, and metrics ride on heartbeats.
Plans, manifests and reports still grow with the cluster, each as one message.

**Not up the tree.** There a dead inner worker silences all beneath it, and they must notice, find another way and open
it within three seconds, on a network where a new path can take longer or never open. So nothing fails over. Above 64
workers, **every heartbeat goes to three relays at once**. Each batches what it has heard five times a second, and
sends it to every controller, so standbys still know everyone. The first copy counts and is answered.

**Who.** Two diagonals of the exchange grid, about 2√n workers. Everyone then has two in its row and two in its column,
so heartbeats add no pair of machines to those that a job uses. The leader appoints them when a job runs, or when nobody
has joined for 20 s. They stay until they die, through changes of leader too; so if later jobs rank the workers otherwise, up
to three pairs a worker are extra. A worker joins directly, and hangs up only once the leader hears it through two.

**What had to be kept.**

- *A crash is noticed at once.* A relay whose connection closes tries the port, as the controller did. It takes two
  such refusals, because one witness may only be cut off.
- *A late copy is no sign of life.* A relay that wakes from a pause holds the last heartbeats of the dead. They are
  numbered, and a controller remembers the last number of whoever left.
- *The guard against an old record* checked each worker's mark once. That first heartbeat could now be an old copy, so it
  checks until the worker shows this term's mark.
- *A fallback that is no stampede.* Workers do not call a leader that is silent until 10 s or more have passed: it is
  probably paused, or being replaced. The controller probes those whom it misses, which a paused one cannot do.

**Wrong first: heartbeats on the job's own connections.** They would wait behind up to a window of messages, just when a
machine is busiest. They have connections of their own, between the same machines. This was reasoned, not observed.

| | Before | After |
|---|--:|--:|
| `simulation/simulate --workers 1000`: the controller's connections, once settled | 1,001 | 66 |
| its heartbeat messages a second | 1,181 | 387 |
| the most connections at one worker | 135 | 151 |
| `bench/cluster/heartbeat-relays`, 150 processes on one busy machine: a controller's sockets, ZooKeeper's too | 166, while joining | 39 to 42 |

A controller decodes three times as many heartbeats as before, in a third of the messages. In the drill, kills of one
worker, one relay and six relays were noticed in 0.11 to 0.15 s, and stopped processes in 3.1 to 3.5 s, as with
silence anywhere. Stopping and killing the leader evicted nobody, and the ledger was exact.

## An empty round

No timer lies on a round's path. Its cost was the last batch that each worker owes each neighbour, 2√n messages out and
as many in; with bare sockets that alone is 26 ms on 400 VMs, against 9 for the barrier. When a kernel sent nothing last
time, workers now vote up the tree on whether anyone has, and the verdict comes down: two trips through the tree in all.
A wrong guess costs one trip, and the round closes by counts. It applies above 49 workers, and to any round that only
reads, aggregates or updates its own partitions. A round that sends a single message gains nothing.

With 100 workers on one overloaded machine, one run each, processor time for a worker and a round fell from 2.8 to
2.0 ms, and the median round from 25 to 23 ms, which is within that machine's noise. A profile of the rest was flat.
