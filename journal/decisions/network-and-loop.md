# The network, the loop and the credentials

Date: 2027-01-04. Status: partly replaced by [credentials](credentials.md): the one pinned certificate.

**One loop.** A worker has one core, so the engine's loop is a Netty event loop, and with one thread
it also moves the bytes. With more threads, bytes get loops of their own, so that bulk TLS does not
delay heartbeats. A separate loop on one core was not built or measured.

A frame is copied once into a pooled segment, which small frames share, and at most once on arrival.
From `bench/server/run`, with both ends in one process on a busy machine:

| | One core for both ends | Four threads at each end |
|---|--:|--:|
| 128 KiB frames, warm | 0.65 to 1.14 GB/s | 3.2 to 4.4 GB/s |
| Round trip of 30 B, warm | 19 to 32 us | 95 to 203 us |
| 1,000 cold handshakes | 2.5 to 3.2 s | 1.0 s |

In a profile the kernel's send and BoringSSL dominate, so we stopped there. Netty still makes a few
small objects for each TLS record; our own code makes none for a frame.

**One pinned certificate.** Anyone who can submit a job runs code everywhere, so all members and
clients share one P-256 key, and trust is a comparison of bytes. We lay out the certificate ourselves
and the JDK signs it: a whole cluster directory takes 80 ms.

**A kernel that fills the heap** makes allocation fail on the loop as well, and an action that stops
half way cannot be trusted. The loop therefore starts actions only while a softly held block exists.
We expected the block also to see an action that is under way to its end. That was wrong: the kernel
can take the freed room first. With a loop that allocates without pause, ten fills of a 128 MB heap,
and eight such processes on eight busy cores, 4 of 24 processes survived. Pausing before taking the
block back, with a block of 16 MB in place of 4, raised that to 21 and 20 of 24. No size makes it
certain, so the test claims only what always holds: an action that falls due while the heap is full
waits, and then runs. If an action does run out of memory, the process
[starts afresh](../replaced/full-heap.md).
