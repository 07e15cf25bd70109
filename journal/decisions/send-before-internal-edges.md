# Sending before the internal edges

Date: 2027-01-10. Status: standing.

**The problem.** At the target a round took 2.6 s, though its slowest worker computed for 1.7.

**Where the rest went.** A worker there sends about 40 MB a round, by scaling from 200M links. Each of its four threads fills a batch of 128 KiB for each of 127 neighbours, which is room for 65 MB.
So much of a round's traffic left only when the step had ended, and all of it after the kernels and the internal edges. The slowest worker computed, and then sent, on a link that takes 0.4 s for that and costs it processor time too.
Checkpoints of 7.6 s also ran beside three rounds in five. This is from reading the code: that run's logs were not at hand.

## What changed

Kernels now only compute and keep their values. The worker sends its totals, ends its sending (`TaskThreads.endSending`), which flushes every batch with its count, and merges the internal edges while those travel.
Other workers can finish without waiting for that. It is divided by blocks, so a thread that is held up delays less than a partition.

| Per worker, in a profile of 200M `sites` links | Share of a round's loops |
|---|--:|
| Before the first byte can leave: kernels, copying the last totals, bins and their sums | 52% |
| Internal edges, now beside the network | 34% |
| After the last byte: merging what has arrived | 14% |

## Results

`bench/churn/rounds`: 3,000M `sites` links on 8 workers of 4 cores, with links of 100 MB/s, on a 32-core VM. The builds ran in turn, with the same ranks. A round's bytes need 0.1 s.
One run of efe77a3a was cut off at 120 s, while its host took a quarter of the processors.

| Median of rounds 12 to 28, without those after a checkpoint | Seconds |
|---|---|
| efe77a3a | 0.40, 0.39 |
| With this | 0.36, 0.32, 0.37 |

**On 128 one-core VMs it gained nothing.** These are single runs with 38.4B links, on the same machines, and the builds differ in other ways too.

| Seconds | efe77a3a | 1e7c290fd |
|---|--:|--:|
| All 30 rounds | 64.3 | 65.5 |
| The median round that follows no checkpoint | 1.59 | 1.68 |
| Of that, beyond its slowest worker's own work | 0.18 | 0.03 |
| The median round after a checkpoint | 3.90 | 2.89 |

With one core the network is processor time, which has only moved into that work. Whether four cores can hide it is for a run at the target to show.

**This order had lost twice.** b90a9d45 removed it, as 5 to 10% slower on four workers of one machine, and [a second attempt](overlap-in-rounds.md) did not land. The first had no link to hide.
With 80M `crawl` links on two workers of one busy machine, the median round now took 46, 47 and 45 ms, against 48, 48 and 36 in the old order, in turn. It has not been timed again on 16 quiet cores, where it may still lose.

## What is left

- **The slowest worker.** The round is now its time, which only [a smaller share](../../docs/architecture.md#one-move) shortens.
- **The link.** Half of the computing must precede the first byte. At the target that is about 0.28 s, then 0.4 of link, then 0.08.
- **The last round** took 6.5 s on those VMs, against 1.4. It sends 37 MB a worker against 7, since it serves the sinks and sends whole values to the sources too.
- **Sinks lie between the sources,** and are four fifths of the table. Each round copies it and streams it three more times. Sources in an array of their own would save about a third of a round, by that profile, but change the order of a partition's keys.
- Work that grows with workers times partitions is small, by count: about 6,000 messages a worker a round at the target.
