# Serving the whole URLFrontier API

Date: 2027-01-05. Status: standing.

**The problem.** The frontier served the ten calls that a crawler needs. Tools could not list, limit or delete a crawl, and nobody could export one.

**The version.** 2.5 was the newest `urlfrontier-API` artifact that we could obtain; 2.6 did not resolve. All 17 of its calls are served, and a test compares the service with the
API's descriptor, so a newer version will show what is missing. We did not guess at the messages of the two calls that 2.6 adds.

## Listing

A crawl of 100M URLs is about 6 GB of text, so a listing cannot be one answer. The alternatives below were reasoned about, not built.

| Option | Outcome |
|---|---|
| Each page asks for an offset | With a filter, every page reads all the URLs before it |
| List from a checkpoint | Consistent, but a slow client would keep old checkpoint files on disk for as long as it liked. `backup` already gives a consistent copy |
| **A cursor: partition, queue number and position in the queue** | Chosen. A URL keeps its position until its queue is deleted, also through a recovery. Workers keep no state for a listing |

The gateway asks for the next page, of 1 MiB or 4,096 URLs, only when the client has read the last. The page counts towards the connection's [memory limit](client-limits.md).
Partitions are read one after another, which is slower than reading them together but gives a stable order, so that `start` can continue a failed listing.

A URL that was never fetched needs a date in the listing. The date 0 means "never again", so loading such a listing would silently finish the crawl. It is given as 1.

### Many listings at once

`RATE=10000 THREADS=2 TESSERA_HEAP=1200m bench/frontier/run PACKAGE WORK hostile 40` offers 10,000 new URLs a second beside a client that reads no answers.
These are single runs, on a machine with a load of 50 to 65 from other work. Every acknowledged URL was stored, and the gateway did not run out of memory.

| Ten times a second, the hostile client calls | p99 of new URLs, alone | Beside it | Leased and completed/s, alone | Beside it |
|---|--:|--:|--:|--:|
| `GetURLs` | 153 ms | 980 ms | 9,595 | 68 |
| `GetURLs` and `ListURLs`, first version | 265 ms | 34,801 ms | 6,946 | 37 |
| The same, now | 146 ms | 1,113 ms | 10,348 | 44 |

A partition answers one page in a round, and all listings begin at the same partition. So listings queued at the cluster, and held all of the gateway's 64 MiB for requests while they did.
Now a gateway has at most four listing requests at the cluster, and a page does not use the share of a round that leases need.

**Not fixed:** the fall in leases, which also happens without listings. The likely cause is that large leases use up each partition's share of a round, and a lease that is put off has no priority
in the next. The benchmark's crawlers also ask for any crawl, so they get some of the hostile client's 100 KB URLs. The two were not separated. Serving leases in the order in which they were first put off would address the first.

## Limits

`SetCrawlLimit` counts leased URLs as well as finished ones. Otherwise a single `GetURLs` could take a queue far past its limit. Limits are in a table of their own, because few queues have one
and a queue's record is written again whenever the queue changes.

## A log level that was ignored

`SetLogLevel` passed its unit test, but a review showed that `DEBUG` could have no effect. The gateway is a child process, and its node filtered the child's entries again by its own level. The node now writes whatever entry a child sends, and `FrontierIT` reads the log.

## StormCrawler

Its `StatusUpdaterBolt` only logs a stream's error. In the source that we read, it opens a new stream only when its channel leaves the state `TRANSIENT_FAILURE`. A channel that reconnects at the
first attempt, as it can when another gateway is available, never enters that state. A server cannot reopen a client's stream, so the [remedies](../../docs/frontier.md#stormcrawler) are the operator's.
