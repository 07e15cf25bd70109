# Bounding what a client can make a server hold

Date: 2027-01-05. Status: standing.

A crawler that called `GetURLs` and never read the answers exhausted the leader's memory: gRPC queues whatever is sent, without limit. Reading the code found more of the kind.

| Where | What was unbounded |
|---|---|
| Gateway | Connections and calls. Half-sent messages, 16 MiB each. A window of unrequested data for each stream. Unread acknowledgements. Requests to the cluster left by calls that were cancelled. A message of many tiny fields, which takes tens of times its size once parsed |
| Controller | Unread answers. 64 MiB allocated for any four bytes that announced it. Requests decoded faster than the loop took them. Waits for events, reads of logs, submissions |
| Dashboard | 200 connections, each holding its answer three times over |

Figures are single runs on a 32-core machine with a load of 20 to 50 from other work.

## Refuse, wait or evict

A limit that refuses newcomers bounds memory, but lets the hostile client keep everybody else out. A timeout bounds only rate times time. Waiting for a slow reader
moves the answer from Netty's buffers to our own objects, which are larger. So memory that closing a connection would free is bounded by eviction: over the limit,
the client that holds most loses a connection (longest queue drop). "Most" is averaged over a second. Otherwise one honest 12 MiB answer would be the victim
among a thousand stalled connections of 1 MiB.

Memory that eviction cannot free, such as a request already at the cluster, needs admission instead. The gateway queues those fairly, 32 at most for a connection. The controller lets a
certificate hold no more than is still free, so that one takes half at most.

gRPC has no public way to ask what a connection has buffered, nor for a server to reset a stream: closing a call queues its trailers *behind* the unread data.
Counting messages would have missed partial and unrequested ones. Each connection therefore has an allocator of its own, whose meter counts everything, and eviction closes the socket.
That gives up pooled buffers and epoll. Filling a frontier ran at 268,000 and 304,000 URLs a second afterwards, and at 206,000 to 296,000 before; the noise is larger than any cost. This was not timed with TLS.

A periodic check alone did not bound the memory. In one test run on a busy machine, a client that read nothing was queued 1,725 MiB of answers against a limit of 256, because the check and
the closing both waited for a network thread. Now the thread that queues an answer enforces the limit after every 32 MiB, and an evicted connection drops its queue and its requests at once.

## The gateway (`bench/frontier/run ... hostile`)

Ten unread calls a second, with 1.2 GB of heap for each process. Before, the controller's direct memory reached its limit within the minute and it threw `OutOfMemoryError`.
Now the gateway closes the crawler's connections at 300 MiB. A crawler beside it kept its 10,000 new URLs a second, all stored, while its 99th percentile went from 121 to 374 ms.

**Unread calls also took URLs from other crawlers.** A rule that stopped a connection after one second of not reading came too late: its first call had leased 12 MiB, and each new connection did so again.
Now `LeaseWindow` leases in growing steps, each after the last has left the gateway. In the test, three unread calls leave over half of 100 large URLs to another crawler, where they used to take over half.
In two pairs on a very busy machine, a crawler beside the attack kept 82% and 68% of its leases a second, against 64% and 31% before; alone it was as fast as before.
Giving back unsent URLs was not built: it needs a new command, and cannot reach those that a client's HTTP/2 window has taken.

A wrong guess: we expected the well-behaved crawler to fail on the old build, and took three passing runs of it to mean that the attack was too weak. In fact it went on working there too, for as long as those runs lasted.
The error showed when the attack was run alone and the controller's log was read.

## The controller (`bench/server/HostileClient.java`)

Twenty connections of a `read` client send requests as fast as they can and read nothing, while another client makes one update at a time. Each process has 1 GB of heap.

| | Alone, median | Beside the flood |
|---|---|---|
| Before | 13 ms | The controller ran out of memory; no answer within 60 s |
| 64 MiB of open calls | 12 ms | 14 updates in 15 s, the longest 3.8 s |
| 16 MiB of open calls | 16 ms | 19 updates in 10 s, median 0.6 s, the longest 1.4 s |
| The same, without calls in the flood | 13 ms | Median 17 ms, the longest 158 ms |

A job takes calls in order of arrival, so a client's share is also how much work can be ahead of another's request. It is now about one round's worth. A flood of
calls still makes each round long, as any heavy client does. Sharing a round between clients would cure that, and was not built.
