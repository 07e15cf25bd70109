# How tables are held and saved

Date: 2027-01-04. Status: standing.

**The problem.** A checkpoint is written while later rounds run, must cost what changed, and its chain of
segments must stay short over 100,000 rounds. Tables range from ranks that all change each round to 100M
URLs of which few do.

**Numbers are all longs.** `Merger` stores an exact sum as fixed point, and a least or greatest double as an
ordered long. Longs, doubles and vectors then share every store and message, and differ only in their views.

**Any keys: the log in memory is the chain on disk.** Options, of which only the last was built:

| Option | Catch |
|---|---|
| A hash table, copied when pinned | The first checkpoint of an epoch doubles the memory, and holds up a round |
| A hash table, with dirty keys and a rolling refresh | Needs an eager copy or copy-on-write, and a second way to age out removals |
| A log of records with an index | A second cache miss for each lookup, and garbage in memory |

A snapshot is a range of addresses, so pinning copies no records. A record that no snapshot covers yet is
overwritten in place, so a job without checkpoints appends each key once. Cleaning copies live records from
the tail in proportion to the round's writes, which frees memory and old segments by one mechanism. The
index is 64 shards of different sizes, so they grow in different rounds, and growing reads no key.

One partition of 200,000 longs, 10 updates a round, and 100,000 checkpoints (`ChainTest`; a record is 19 bytes):

| Traffic | Longest chain | Bytes written for each byte changed | Saved, a key | Memory, a key |
|---|--:|--:|--:|--:|
| Only new keys | 131 | 5.0 | 20 | 35 |
| Any key | 87 | 7.4 | 28 | 46 |
| 100 hot keys | 69 | 8.5 | 20 | 46 |
| A sliding window | 110 | 9.6 | 29 | 47 |

Those include writing runs of tiny segments again as one. The price of the log shows in PageRank with plain
updates: 64 ns a link on a hashed table, against about 49 on a table of pages with the same build.

**Pages: arrays and bitmaps.** A table of one round swaps its arrays, and a third stands in while one is being
saved. A lasting table copies only its changed blocks when pinned. A quiet round still passes over the bitmaps,
a word for 64 pages. Each block of 64 values is saved as offsets from its least or with a length for each
value, whichever is shorter, since one large rank would widen a whole block. Ranks of 500M links take 31.6
bits a page on R-MAT (66 MB) and 36.7 on the web graph (176 MB). The two forms were not measured apart.

**Ids of outside updates.** An update is handled where its id lives, so an id counts once across keys. Ids that
clients make must not pile up. A session for each client only moves the problem, as every command is a new
client, and a ticket from the server costs a round trip. So an id first carried the client's clock, a partition
forgets the older half when it holds 262,144, and an id from before that is refused as of unknown outcome.

That never counted an update twice, but one client whose clock was ahead could move the line past everybody else's
clock, and it never moves back; a test reproduced that. Forgetting ranges of stamps only postpones the refusals until honest clocks reach the range,
and a line for each client is a session again. So the ticket's round trip is now paid: a stamp is the job's round number, asked of the table, and
one that it cannot have given yet is refused. A busy client renews its stamp beside its updates, so only the first update
after a pause waits. The client adds the milliseconds since, or a burst under one stamp would be forgotten all at once. Stamps
begin above any clock's, so the saved tables are as they were.

One client sent 3M updates as fast as it could to a single partition, twice each way. With clock stamps 145,010 and 194,654 were refused as too
old, and with the table's none. A first version lost 65,657, because those who had waited for the first stamp kept it while newer ones overtook them.

**The ledger's audit.** Working out a key's value from the formula costs every update of the round, in every
kernel. A second table as witness would be stale whenever the first was. So senders total their updates to
at most 2,048 watched keys in an aggregate, which reaches the next round through the program's record.
