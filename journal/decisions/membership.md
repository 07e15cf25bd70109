# Deciding who is dead, and what follows

Date: 2027-01-04. Status: partly replaced by [judging-machines](judging-machines.md): when a machine is left out. Its varying silence limit was removed in c7ce94d7.

**The problem.** A silent death must cost seconds, a pause of the controller must evict nobody, and on
hundreds of machines some paths between healthy ones do not work.

**One remedy for everything.** A death, a broken path, a straggler, a newcomer, a drain and a new leader
all end the epoch and begin another from the recorded checkpoint. The voluntary ones first take a
checkpoint and hold the next round, so they lose nothing. There is no separate protocol for handing a
partition over, and so none that runs only rarely.

**Ticks, not clocks.** Every timeout counts ticks of the observer's own loop. A paused observer has had no
ticks, so it needs no special case, and a stepped clock changes nothing.

**A closed connection proves nothing.** The first idea was to evict on a reset. But a worker that hears
nothing from a paused controller reconnects, and the controller would wake to a heap of resets. So a reset
only makes the controller dial the worker; a refusal then evicts at once, and anything else waits for the
three seconds of silence.

**Every wait has a witness.** A step can be waiting only for a task, a dead worker, or a message that has
not been acknowledged. So streams that stall are the one signal for broken paths. They reconnect after two
seconds and are reported after six, and the controller leaves out the fewest workers that explain all the
reports, for a term that doubles.

**Wrong guess: that leaving a machine out would be enough.** Routing around a path looked not worth
building, since combined values cannot be sent by another route and it would save one machine in hundreds.
The first run on 600 one-core VMs then spent 53 s on five epochs before it loaded anything. Each eviction
renumbered the grid, which brought 15,000 new paths into use, a few of them broken; and the first machines
left out had served their term by the fourth. The reasoning was wrong too: a *stream* can change its path
without changing its route, because its sequence numbers already make resending safe. So a stream whose
connection does not open within 0.8 s goes through a neighbour that is answering, and comes back when the
direct path does. Eviction remains for a machine that no detour reaches.

**A detour should use only paths that exist.** The first detours went through a neighbour chosen at random, and
then through one in the same row or column. Neither reaches a machine that can open no new path and has just taken a
dead one's rank, since all its neighbours are new. So a worker whose dial is unanswered after half a second asks everyone
it is connected to whether they have a connection to that address, and goes through one who has. In a grid somebody
always has. `PathsTest` forbids every new path between 100 workers and kills one: that costs one epoch, where without the
asking it cost more. On 600 machines, two of the three runs in fresh processes met broken paths before they had loaded, and neither
of the two that found their connections open did. So workers now keep their connections in use between jobs, and a
new job takes the ranks of the last.

**One class repairs paths.** At first three did: `Peers` saw dials, a stream saw missing acknowledgements, and a restore
tried four routes of its own, five seconds each. Only the *noticing* differs. So whoever waits for an answer now reports
for how long, and `PathRepair` does the rest, with the timings that were tuned on 600 machines. A restore still starts along
the grid, whose paths are open.

**One worker had 97 peers, against a median of 23.** On an overloaded machine every connection is slow to open. A worker's
first open one leads to its parent in the tree, so all its detours went that way, and the parent dialled every destination.
The simulator showed the same with handshakes of 1.5 s: 100 against 26. A node now keeps at most four connections that only
carry detours, and closes them when they are idle. That gave 35 against 23 (`PathsTest`). On 90 VMs, after several jobs with
slow machines, a machine's Tessera processes had connections to at most 39 others, and the median to 22, DataNodes included.

**Heartbeats go to every controller, and not up the tree**, where a dead inner worker would silence all
beneath it. So a standby already knows every worker when it takes over. On a large cluster they go through
[heartbeat relays](heartbeat-relays.md).

**Stragglers** have [an entry of their own](slow-machines.md).

**Lost links are read again, not saved.** Three copies of the links would be by far the largest write of
every night, to serve the few nights with a death, when the input is already durable.

## How long a silence may last

A silent death cost the main job 14 s, of which 3.2 s were for noticing it. Since jobs have processes of their own, a worker's heartbeats come from a
small JVM that hardly pauses, so the fixed limit was far above their real lateness.

| Option | Verdict |
|---|---|
| A shorter fixed limit | Not tried. An overloaded machine delays heartbeats by over a second, and each mistake costs a recovery |
| Reload the silent worker's input while the three seconds pass | Not built. It makes no mistakes, but needs a step that runs beside an open round and can be abandoned |
| A limit that follows recent lateness (removed in c7ce94d7) | `SilenceLimit`. It applies only to one or two silent workers among 16 or more, and never just after a worker has come or gone |

On 100 one-core VMs the limit was at its least, one second, in both runs with a death that we looked at, one of them with 400M edges on each VM. In eleven jobs
with 67M each, slow machines included, no heartbeat of a live worker was more than half a second late, and no live worker was taken for dead.

The limit is a fixed three seconds again. The shorter one saved 1.7 s, which is under 3% of a one-minute job with a death, and in simulation it took a worker behind a jittering link for dead.

## A congested path is not a broken one

During the output of 40B edges, a VM with no idle time answered in 2.2 s. It was left out as unreachable, which cost 62 s. We reproduced that in the
simulator (`CongestionTest`): a stream closed its connection after 2 s, and so lost the answer that was on its way. The next handshake needed
two more round trips, and was closed in turn. The job had almost nothing to send then, so we infer that the health probes set this off, one peer after another.

| Change | Longest round trip that the test survives |
|---|--:|
| None | Not even 2.2 s |
| Late probes repair nothing. The old connection is kept until the new one opens, and is used again if it answers first | 2.2 s |
| After such a needless redial, the node waits 3 s longer for half a minute | 3.0 s |
| An answer on a connection that the other end dialled counts too | 4.5 s |

An unanswered dial is kept in the same way, so a handshake of 5 s now finishes. Paths that take over 6 s are still given up. A worker's connection to a controller
is still closed after 4 s of silence.

## A controller's replication port

ZooKeeper binds it only when it leads. An independent check had put it among the ephemeral ports, where a connection took it. That controller won every
election and failed to lead, and the cluster had no leader for 240 s. Standing back after the failure would not have been enough, since another controller was paused.
So a controller now keeps the port bound, without listening, while it does not lead.
