# Rounds that do little

**The problem.** `paths` on a 1500 x 1500 road grid takes 3,056 rounds. The median one changes 18,500 vertices and sends a few
kilobytes. Much of its time was a chain of about 20 thread wake-ups and 5 network hops, six of the wake-ups for the
[driver's pipe](isolation.md). The aim was a round 2.5 times faster than that of ce631d0.

## Options

| Option | What it does |
|---|---|
| **Join small batches, and merge them on the step's thread** | Each task thread sent its own last batch to each neighbour, and the receiver started a task for each. Up to 16 KiB now go as one message and wait for the step's thread, which is about to be woken anyway. Only a sender's last batch may wait, since an earlier one may hold credit that the sender needs |
| **Write to the pipe directly** | Frames acknowledge what has been read, so a sender knows when one is sure to fit in the pipe's 4 KiB, and writes it without the writer thread. A paused child still cannot block its node. This removes two of the pipe's six wake-ups |
| A Unix socket on the two event loops | It would remove four. But it needs a path, permissions, and an order between its messages and the exit report on the pipe. Not built |
| Take the leader off a round's path | Checkpoints and moves are decided between steps, and the driver would need a port and credentials. Not built |
