# Shares by speed, again

Date: 2027-01-05. Status: standing. For text ids the speed is now [that of three stages](from-the-merge-to-the-rounds.md#which-speed-foretells-the-most).

**The problem.** With even shares, the mean worker of 100 one-core VMs was idle for a third of the load and half of a round. Shares by speed had been
[removed](../measurements/main-job-on-vms.md#shares-by-speed-on-16-vms) on evidence from 16 VMs. This time the rig kept every worker's samples (`NAME.usage.json`), for 40B `web` links from zstd.

- The machines read at 27 to 193% of the median speed. In a round they were busy for 1.8 to 6.3 s, with a median of 3.5, and the round took 6.6.
- The slowest read 8 of its 25 splits. Only the two other holders of its replicas could take the rest, so the scan ended 15 s after most workers had.
- It then got all those rows back in the shuffle, and built an even share at a third of the usual speed. That step took 54 s, and 17 on a usual machine.

## What was built

`Scan` times each split, and a worker that read more slowly than the median gets a share in proportion to its speed to the power of 0.7. That is the slope of
time in a round against time in reading, on log-log axes: 0.68 and 0.63 in two runs, with a correlation of 0.73. A scan of under 5 s is not timed, and if the others have no room
for the vertices, shares are even. Twelve neighbours may now take a compressed split, besides its holders, and a worker that has lost a quarter of its own takes none.

| Single runs on the same 100 VMs, s | The scan | Shuffle and build | The load | A plain round |
|---|--:|--:|--:|--:|
| Even shares (64128336) | 71 | 54 | 153 | 6.6 |
| In proportion to speed, up to 1.1 times the median | 66 | 33 | 128 | 6.4 |
| To the power of 0.7, up to 1.5 times the median (297a309a) | 65 | 34 | 123 | 7.2 |
| The same with [direct reads](direct-io.md), while 100 more VMs worked on the same hosts | 72 | | 137 | 7.1 |

## Wrong guesses

- **That a fast machine should get more.** Two recorded runs, replayed, promised rounds of 5.3 s against 5.6. But a larger share no longer fitted in memory, and a machine
  that reads fast may only have had idle neighbours: the last worker of most rounds was then one with a large share. No share is now above that of the median machine (2185f988).
- **That even work would shorten the rounds as much as the load.** Once the slowest machine had less, others took its place, which were slow in rounds but not in reading.
  The busiest worker still takes 1.6 times as long as the median one.
- **That what a worker claims could stand for its speed**, with no timing. A worker that reads one large file, or holds many replicas, would get a large share. It was not built.

Moving partitions by the times of the first rounds was not built either. A worker goes on binning and sending for a partition that has left its group, so a move saves it only about half.

## In proportion after all

The power of 0.7 is the best guess of a machine's speed, but not the best share. Too large a share delays every step by its whole excess, and too small a one is divided among all the others. So a slow worker's share is now in proportion to its speed.

A lone fast machine still gets no more. If the quartiles of the speeds differ by half, the cluster is of mixed kinds, and shares follow the speeds up to the upper quartile, if that fits the heaps.
On four workers at 56 to 244% of the median speed the mean worker was then idle for 30% of the job, in one run. Neither change has been timed alone on real machines.
