# Serving the whole URLFrontier API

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

## Limits

`SetCrawlLimit` counts leased URLs as well as finished ones. Otherwise a single `GetURLs` could take a queue far past its limit. Limits are in a table of their own, because few queues have one
and a queue's record is written again whenever the queue changes.

## What the tests on real processes found

`SetLogLevel` passed its unit test and had no effect. The gateway is a child process, and its node filtered the child's entries again by its own level. The node now writes whatever entry a child sends.

## StormCrawler

Its `StatusUpdaterBolt` only logs a stream's error. In the source that we read, it opens a new stream only when its channel leaves the state `TRANSIENT_FAILURE`. A channel that reconnects at the
first attempt, as it can when another gateway is available, never enters that state. A server cannot reopen a client's stream, so the [remedies](../docs/frontier.md#stormcrawler) are the operator's.
