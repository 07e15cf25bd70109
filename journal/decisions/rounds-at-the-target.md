# The rounds at the target: what is moved, saved and read

Date: 2027-01-10. Status: standing.

**The problem.** [At the target](../measurements/the-target-at-c3728c66.md), the median worker needed 26 s for 30 rounds and the last 55, yet no partition moved. Round 30 took 4.8 s, and its checkpoint had 39 GB.
The aim was 30 s. **It is missed:** the rounds take 36 to 43 s on smaller clusters.

## On VMs

Single runs on shared VMs of 4 cores, each with about the target's share. The builds differ in the load too, and the hosts' other work varies. The first three were on the same 24 machines.

| Seconds | 9179f68c, before | 18dae286 | The same, with `--store`, on 23 | A later build under the target's faults, on 62 |
|---|--:|--:|--:|--:|
| 30 rounds: the last worker, and the median | 50.0, 22.2 | 35.7, 21.7 | 35.8, 22.7 | 42.9, 23.2 |
| Rounds 8, 15 and 24 | 1.63, 1.76, 1.17 | 0.84, 0.92, 0.97 | 1.11, 0.89, 1.01 | 1.20, 1.02, 1.24 |
| The checkpoints of rounds 5 to 25 | 2.7 to 7.6 | 1.4 to 2.4 | 2.2 to 2.7 | 1.5 to 4.7 |
| Round 30 | 4.2 | 4.8, or 2.3 on the median worker | 2.4 | 2.5 |

The first run had a worker that was twice as slow throughout, and the second none, so the difference is not all the build's. What changed is in [predicted changes](predicted-changes.md), [narrow totals](narrow-totals.md), and below.

## Why nothing moved

**Wrong guess: that the balancer had a fault.** At the target, 13 workers took turns at being last, and none was last in more than 5 rounds of 30. Hosts take a third to a half of a VM's time for tens of seconds, and then turn to another.
In the run of 24 one worker was last in 23 rounds. Relieving it would have gained about 0.45 s a round, until the next slowest. Without a store it must first send 1.4 GB, for which the forecast is longer than all the rounds.
With one, the forecast pause is about 8 s against a gain of 11, and the move for notice at the target took 17.8. These are worked out by hand from `Balancer`'s formulas. It was left as it is.

So in 30 rounds only a smaller share from the start helps a slow worker, and less work helps the others.

**Workers that keep 40% of their cores** (`bench/churn/run`, 541f7ce5, seed 51): two clusters of 16 side by side, on one disk, and a host that took up to a fifth of the processors.

| Multiples of T, which was 64 and 62 s | 800M URLs | 1,300M numbers | Goal |
|---|--:|--:|--:|
| `starved` | 1.23 | 1.27 | 1.15 |
| `starved-later`, twice | 1.47, 1.40 | 1.53, 1.49 | 1.10 |

**Both goals are missed.** The outputs took 3 to 20 s, and 4 to 12 without any fault. Up to its output, `starved` took 1.11 and 1.09 times as long as a second run without faults, where perfect balance gives 1.08.
`starved-later` met the busiest host. It loses most in the load: the slow workers are relieved only once the others have built their partitions, and the relief takes about as long as waiting would have.
They were then named slow, and left out by a further move or two. Relieving sooner was not built, since a wide cluster would pay an epoch for each passing shortage.

## Round 30

| Cause | Remedy |
|---|---|
| Whole values to the sources: 90 of its 125 MB a worker | They get changes |
| 0.8 GB of edges to sinks were read from the disk. The layout was expected to take 6 bytes a link, which did not fit, and took 1.5 | They may use a quarter of its room. The VMs then read 3 MB/s in the rounds, against 22 |
| The heap shrank by 2.5 GB after the load, and a fresh page costs 2 s a GB | It keeps what the tables will take. Not timed alone |
| The sinks are four times the sources, and their code is compiled only now | None |

## Checkpoints

**The last must hold the sinks.** That of round 29 would have under a quarter of the bytes. But a finished part of the output counts in a later epoch only if it was made from the same checkpoint, since kernels need not be deterministic.
A death in the output would then repeat all of it. At the target's rate of faults that is expected to cost about 6 s, against 3 for the bytes.
Its copy to a store now waits for up to 30 s, by when the job has usually ended. It was about a tenth of what a worker sent during the output.

The others take 1.4 to 2.7 s, where 94 MB need 0.6 to 0.9 s of the link, and each adds 0.4 to 0.7 s to a round of 0.7 to 1.1. **The aim of a quarter of a round is still missed,** for [the same reason](checkpoints-beside-rounds.md): sending them is processor time.

| Not built | Why |
|---|---|
| Differences from the last checkpoint | About 8 bits of 29, by estimate. A restore would read up to five files, and any of them could be lost |
| Sparing holders that are 1.4 times as slow, and not only twice | The rest of their group would receive 28% more, and who is slow changes |
| Sending only while a worker waits at a barrier | The slowest worker never waits |
| With a store, saving only there | It would spare a worker all that it receives and writes. But the rounds' checkpoints would then wait for the slowest DataNode |
