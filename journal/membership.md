# Deciding who is dead, and what follows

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
dead one's seat, since all its neighbours are new. So a worker whose dial is unanswered after half a second asks everyone
it is connected to whether they have a connection to that address, and goes through one who has. In a grid somebody
always has. `PathsTest` forbids every new path between 100 workers and kills one: that costs one epoch, where without the
asking it cost more. On 600 machines, two of the three runs in fresh processes met broken paths before they had loaded, and neither
of the two that found their connections open did. So workers now keep their connections in use between jobs, and a
new job takes the seats of the last.

**Three places deal with bad paths, and they were not merged.** `Peers` alone looked enough, but it sees only dials. It
takes a stream's missing acknowledgements to show that an open connection is silent, or that a detour leads nowhere. A
restore has no streams, since a holder need not be in the epoch, and it starts along the grid so as not to wait for a
dial at all. This was reasoned, not tried: the timings were tuned on 600 machines, and were left as they were.

**Heartbeats go to every controller, and not up the tree**, where a dead inner worker would silence all
beneath it. So a standby already knows every worker when it takes over. On a large cluster they go through
[go-betweens](go-betweens.md).

**Stragglers.** A slow machine is a slow owner too, so a backup kernel would not cure it, and it was not
built. Moving only some of its partitions means rebuilding its route on the very machine that is slow. So
it gives up all of them, once it has been 2.5 times slower for each partition in three rounds running and
has cost more than the move is likely to. Skewed data looks the same from outside: if the slowness follows
the partitions, they are remembered as heavy and nobody is blamed for them again. [Uneven machines](uneven-machines.md) says
how that cost is reckoned, and how a machine that is slow from the start gets less.

**Lost links are read again, not saved.** Three copies of the links would be by far the largest write of
every night, to serve the few nights with a death, when the input is already durable.
