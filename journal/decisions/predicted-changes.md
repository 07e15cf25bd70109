# Predicted changes

Date: 2027-01-10. Status: standing.

**The problem.** At the target, 30 rounds took 55 s. Their events fit a line: a round without a checkpoint took 0.72 s, and 15 ms more for each MB that a worker sent. It sent 91 MB in the first and 23 in the last but one.
So bytes were 22 s, computing 22, and checkpoints 8. A worker sends 29M totals a round, which makes **one bit of each worth 1.6 s of the job,** or as much as 3.6 ns of coding.

## Options

A plain program ranked 120M `sites` links, with the target's fixed point and 128 workers' totals. It gave the target's bytes in round 1, and a fifth to a quarter more in rounds 15 and 29.

| Bits for a total | Round 2 | 5 | 10 | 20 | 29 | Mean | With the widest of eight |
|---|--:|--:|--:|--:|--:|--:|--:|
| Its [change](changes-in-place-of-totals.md), in Golomb code | 22.4 | 19.9 | 16.0 | 10.0 | 5.1 | 13.4 | 15.6, as it was |
| The change of that, which needs state only by vertex | 22.4 | 19.8 | 15.4 | 9.0 | 4.4 | 12.7 | 14.9 |
| Predicted from the last change | 22.5 | 17.3 | 12.8 | 5.2 | 2.3 | 10.0 | 12.3 |
| From the last two | 22.5 | 16.9 | 9.9 | 3.2 | 2.2 | 8.5 | 10.5 |
| **From the last three** | 22.5 | 16.8 | 7.6 | 3.4 | 2.1 | **7.6** | 9.5 |
| From the last four | 22.5 | 16.5 | 6.3 | 3.1 | 1.9 | 7.5 | |

Fitting the factors to a message's first 64 values gives 7.7 bits in two steps, and 8.0 in one. Coding lengths by the last residual's would save half a bit more.

**Wrong guess: that the state could stay with the sources and the vertices,** as that of changes does. A sum of rounded predictions is not the prediction of the sum, and whole factors gain under a bit.
So both ends keep three floats for each total: 0.7 GB on the target's workers. A worker does so only if its budget has the room, up to a tenth of its heap, and says so in its messages.
Keeping histories in files was not built, since totals that wait to be merged would hold them all.

**The last round** used to send whole values, since it takes the sinks in. It now runs two scatters on one evaluation: changes to the sources, and whole values to the sinks.

**Totals leave as they are summed.** A round no longer fills a thread's batch for any of 127 workers, so it is flushed after each target block. That was not timed alone.

## Results

| MB in 30 rounds, on four workers, with the same ranks | 600M `sites` links | 300M `crawl` links |
|---|--:|--:|
| aa94e8a0 | 581 | 1,188 |
| With changes in the last round | 567 | |
| And predicted, in Golomb code | 326 | 861 |

Small graphs have larger values, and so save a smaller part. On 24 VMs with the target's share, a worker's round 15 fell from 43 MB to 16. [Those runs](rounds-at-the-target.md) have the times.
How well a real crawl's changes can be predicted is not known.

**It costs 7.4 ns a total** (`bench/jmh/run CodedChanges`): 2.5 for the widest of eight, 6.4 in Golomb code, and 9.9 with prediction. That is 0.2 core-seconds a round at the target, and about what [narrow totals](narrow-totals.md) save.
So it pays where a MB costs its two ends over 7 ms together, or where the link is the limit. On a fast network with idle links it is a loss of about a seventh of a round.

| Tried in the loops | ns a value |
|---|---|
| Predicting, converting and subtracting in one loop | 5.0, against 1.7 with the floats in a loop of their own |
| Storing the word of lengths only when it is full, and two values' low bits at once | 2.3, against 3.4 |

Histories were first allocated as routes needed them, under one lock. Round 2 then took 1.9 s on the VMs, against 0.9 for round 3. All threads now allocate them at the end of round 1.
