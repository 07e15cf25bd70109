# Computing while totals travel

Date: 2027-01-09. Status: replaced by [sending before the internal edges](send-before-internal-edges.md). Its own changes did not land.

**The problem.** Rounds on real machines were half idle, and on 16 cores they kept 12 or 13 busy. A round did all of its local work first, with the network idle, and then sent all of its totals with little left to compute.

## Where a whole job's time goes

This is 356f5e24 on 16 quiet cores, with 500M numbered `crawl` links, 4 workers of 4 threads, Parquet output and a checkpoint every 5 rounds. It took 16.2, 16.8 and 15.6 s, and 05501d78 took 17.8 and 16.0.

| Part of the first run | Seconds |
|---|--:|
| Before the job is submitted | 1.15 |
| The load. That of two links takes 0.9 | 6.9 |
| Thirty rounds, if all were warm and alone | 6.0 |
| More for the first round, for the rounds beside checkpoints, and for the last | 0.3, 0.55, 0.1 |
| The output, and the exit | 0.7, 0.2 |

Of 195 processor seconds, the event loops took 22, the optimising compiler 19 and the quick one 9. No method took more than 3% of the optimising compiler's time, so more directives would gain little.

## Options

| Option | The median round | Outcome |
|---|---|---|
| As it was | 218, 221, 236 ms | |
| Two network threads in an executor of four | 207, 172 ms | Not kept. Later checkpoints also fell from about 320 to 260 ms, but it [slows light rounds](hand-offs.md) by a seventh |
| Regions of 1 MiB; a young generation of 2 GiB; the parallel collector | 197; 217; 231 ms | Single runs, and no job was shorter |
| Six compiler threads; less inlining | 218, 213; 214 ms | Within the noise |
| **Merge the internal edges between the target blocks** | See below | Kept |

The last was timed together with copying a single pass's slots only once, which was up to 3% of a round's samples. Both builds ran in turn on four cores of a busy machine, with 125M `crawl` links.
Four one-thread workers that shared a link of 3 Gbit/s took about 105 ms a round before, and 92 after, in two pairs. Without that limit, the four cores were already full: two workers of two threads took 65 and 83 ms before, and 70 and 88 after, on a machine that was slowing down.
So it may cost a few percent where nothing is idle, since it reads the values once more. The outputs of those runs were identical. It has not been timed on 16 cores or on real machines.

## What is left

- A checkpoint still takes 1.3 to 2.4 rounds on 16 cores. On four threads, one event loop encrypts and copies all of its bytes. Network threads for bulk bytes alone would spare light rounds.
- On 496 machines the last round sent 33.5 GB, against 6.7 for the one before. It could send changes to the sources, and whole values to the sinks through a second scatter.
- On those machines, rounds through relays were no quicker than those with [shortcuts](shortcuts.md): 7.7 s for 28.7 GB, against 7.4 s for 33.5. Which round went which way was inferred from the policy.
- Three controllers take 78% of an idle cluster's time. The largest part appears to be `RecoveryRequester`, which polls every 50 ms.
- Each fresh executor still generates about 550 classes for method handles.
