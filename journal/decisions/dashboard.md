# Seeing what happens, without paying for it

Date: 2027-01-04. Status: standing.

**The dashboard is a client.** It asks the leader what `status` asks, and follows a job's events as `resume` does. So
a standby shows the same, history outlasts a leader with no store of its own, and nothing runs while nobody looks.
One status is shared by all viewers for half a second, or 2 ms for each worker. For 1,000 made-up workers it is 129 kB;
encoding it, decoding it and writing the page's JSON took 61 ms cold and 9 ms warm on one core. No real cluster of that
size was watched.

On the way I found that every controller already fetched a full status four times a second, to learn of frontier
jobs, and that building one took time quadratic in the workers. Both are gone.

**Libraries.** The HTTP API's connections on Netty (at first the JDK's server, a second stack with its own limits), and no Micrometer: every metric is a number in a status that exists anyway, so
a registry would only have to be filled and emptied again. The charts are a hundred lines of SVG. The port is
bound with the JDK's own channel, so that announcing it does not wait for Netty to load.

**Hot keys.** Counting every update would add a hash lookup to the hottest path. Instead one key of each batch of 512
goes into a ring of 2,048, which is counted every two seconds. Links never pass that way, so theirs come from the
sample of targets that loading takes anyway. Three sightings proved too few: the list ended in a row of equal counts,
all at the threshold. It now takes five. The README's picture is from before that change.

**Starting ranks** are read by a kernel (`KeyIndex`) into a table on `links.ranges()`, which takes ids that are no
longer pages; a second pass copies those that are. On 50M `web` links with a hundredth of them removed, a tolerance of
1e-6 took 17 rounds in place of 38, with equal bits on 3 and 4 workers. But at that size the run was slower, 4.0 s
against 2.8: the two passes take 1.6 s in cold JVMs and 0.4 s in warm ones, more than the saved rounds. It pays
where rounds are dear, which I have not measured.

**Cost**, before and after, alternating, on 16 cores of a machine at load 30 (least, median, most):

| | Before | After |
|---|---|---|
| A throw-away run of one link, 7 runs | 1.12, 1.49, 1.62 s | 1.31, 1.40, 1.59 s |
| A ledger round of 80M plain updates, 4 runs | 549, 579, 624 ms | 506, 544, 604 ms |
| A PageRank round of 100M `web` links, 4 runs | 51, 60, 78 ms | 58, 63, 70 ms |

The noise is about 10%, and no difference is outside it.

## Progress within a step

A user saw nothing for the 110 s in which 40 billion links load, and the dashboard's clock stood still during a long round, because both were drawn from events alone.
Three sources of progress were considered:

| Source | Why it was or was not taken |
|---|---|
| More events | They are replicated and kept with the job, which is too costly for something that is stale in a second |
| Each kind of step counts its own bytes | The most exact, but every input table and every library would have to do it |
| The share of a step's first parallel loop that is done, sent with heartbeats | Taken. It costs one volatile field, and every step has such a loop. A step may override it |

The bar therefore moves by whole partitions or splits. Loading shows a bar for each of its steps, not one for all: the number of steps depends on what the
first ones find, and one bar would have needed invented weights. (The page [now has one](what-operators-see.md), from measured ones.) The number of rounds is known only to the program, so it says so with `expectRounds`.

An aggregate that a round did not update used to be shown with its identity, such as 9223372036854775807 for a minimum. Hiding values that equal the identity would also have hidden
a real count of 0, so workers now report which aggregates they updated.
