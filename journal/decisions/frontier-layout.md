# How the frontier lays out 100M URLs

Date: 2027-01-04. Status: standing for URLs. Queues and dates have since [moved to the disk](frontier-on-disk.md).

**Problem.** Leasing needs each queue's URLs in order, but an object table is a hash map. Whatever
gives the order must not be an object for each URL, and is lost in every recovery unless it is saved.

**Options.** These were weighed by arithmetic; only the third was built.

1. Key by URL, and derive each queue's order after a recovery. The index must name its URLs, so it
   holds their text a second time, and every recovery decodes all 100M entries before it can serve.
2. Two entries a URL: one by serial number for the order, one by hash to find duplicates. Nothing to
   rebuild, but it pays the table's overhead twice (a record header, a key and an index slot).
3. One entry a URL under an 8-byte key: the queue's number and a 32-bit *slot*. The order of
   discovery is saved as pages of 16 slots, about 6 bytes a URL, with a cursor for each queue.

The slot is a hash, and 32 bits collide often: about ten pairs in a queue of 300,000. A collision must
not lose a URL, so the value holds the text and a colliding URL takes the next free slot. Removing one
URL would break that probing, but the API only removes whole queues. The scheme and host are cut from
the text, since the queue knows them.

URLs that wait for a date need an order too. They have a second, small entry, and a derived heap of 8
bytes each. So a recovery reads the queues, the leases and those dates, and never the URLs.

**Discovery is a merge** in effect: the first copy stays and later ones change nothing. It is done by
a read at the owner and not by the table's merge function, because the queue's count and order must
change only if the URL is new, and a merge function cannot say so.

**Deleting** a queue of millions of URLs in one round would stall every crawler. The queue is marked,
a new one of that name gets a new number, and the old keys are swept out 4,096 a round.
