# Relays: combining, and when to use them

Date: 2027-01-04. Status: partly replaced by [optimisations-on-and-off](../measurements/optimisations-on-and-off.md): relays no longer combine.
`LinksView` is no longer in the code.

Above 80 workers a value takes two hops, so a machine at the main job's load sent and received 32 MB a round in place
of 16. [At first](../measurements/scale.md) a relay only forwarded.

Unless a line says otherwise, figures are from 16 one-core VMs in a grid of 4 by 4, with two hops forced, TLS, warm JVMs,
generated input and no checkpoints. Processor time is the whole machine's, tunnel included, averaged over the 16.
Jobs were stopped before their output: what was compared is the exact sum of dangling rank, which had the same bits in all.

## Combining

The problem is that a graph sends values without their keys, so a relay cannot see which belong together. It
has to be told, and one death must not make that necessary again everywhere.

| Option | |
|---|---|
| A step of its own in each epoch, that sends keys to relays | Not built: every recovery would send all keys again |
| The relay sends owners the merged keys, as if it were a partition group | Not built: owners would depend on relays' state, which changes with their ranks |
| The relay reads the keys that pass it anyway, and names the partition groups that it has merged | **Kept** |

An owner already has each partition group's pages, so it can work out those of any set of partition groups, and remembers the last.
Nothing has to be agreed. What a relay knows depends only on keys, and so is never wrong, only incomplete: it forwards
partition groups that it does not know, and leaves out those that did not come. After a death, the worker that changes its rank
and the newly built partition groups are forwarded, and the rest go on as before. Totals belong to the epoch, and go with it.

| Input | Processor ms a round: forwarding | Combining | Median round, ms: forwarding | Combining |
|---|--:|--:|--:|--:|
| `web`, 67M links a machine | 543, 541 | 514, 517 | 817, 893, 883 | 840, 849, 867 |
| `rmat`, 125M links | 126 | 115 | 212 | 199 |
| `rmat`, 125M links, three hubs | 101 | 83 | 168 | 147 |
| `rmat`, 16M links in 2,000 partitions | 36, 29 | 27, 25 | 60, 50 | 47, 42 |

On `web` the gain is 5% of the processor, and less than the noise in the round's time. Loading took 7.9 to 8.6 s
without and 8.2 to 8.6 s with. With hubs the busiest machine received 4.9 MB a round and the median one 4.8.
A killed worker cost a recovery of 4.0 s, and the sums after it had the same bits.

Rows of 4 are the worst case. By arithmetic on `web`'s law of popularity, they save 18% of the second hop, and rows
of 25 on 600 machines 26%. That has not been measured. With 100 worker processes on one machine, where bytes cost
almost nothing, the round took 0.099 s either way and the ranks were identical.

A relay decides for each partition, from the keys: it forwards if combining would save under a tenth. It forwards
everything if combining would take over a twelfth of its heap. By arithmetic it takes about 55 MB at the main job's load;
`tessera plan` [makes its own estimate](../replaced/plan.md). **Plain updates and the links of the shuffle are only forwarded.** Links have
nothing to merge, and updates would need a hash table at the relay, at 20 to 40 ns each; that was not tried.

**Wrong guess: that cheaper forwarding would be worth more.** With 100 processes and the 400-byte messages that 1,000
machines have, taking batches apart and forwarding was under 3% of a worker's processor time. The profile is flat:
TLS and sockets about a quarter, the compiler 18%, sending along links 11%, merging 13%.

## The short last row

Found by reading, not by a profile. A worker in a short last row used the relay just above the missing one. Among 599
workers, which is 600 after a death, one machine thus relayed for 48 others where the rest had 24. Each worker of that
row now borrows from a different row, and none relays for more than 26.

## Direct or two hops

Two hops save messages, and cost bytes and one more wait. The controller chooses for each round from the most bytes
sent in the last four (`HopPolicy`). The two constants come from the bare exchange on such VMs. On 16 they tie when empty,
so the wait is worth the 9 messages saved. On 100 they tie somewhere between 1 and 8 MiB a machine; we took the low
side, 32 KiB for each further message saved. So 64 workers take two hops below 1.3 MB each, and 16 never do.

| Workers | Bytes a worker | Direct, ms | Two hops, ms |
|---|--:|--:|--:|
| 16 VMs | almost none | 17, 14 | 15 |
| 16 VMs | 0.9 MB | 32 | 40 |
| 16 VMs | 5.8 MB | 162 | 212, or 199 combining |
| 16 VMs | 13 MB | 830 | 817 to 893 |
| 64 processes on one busy machine | 0.06 MB | 43, 53 | 31, 36 |
| 64 processes on one busy machine | 0.6 MB | 64, 62 | 50, 45 |

The point where 64 real machines tie was not measured. Above 80 workers there is no choice, whatever the bytes: the
bare full mesh took 2.3 s to open on 100 VMs and never opened on 400. Up to 80, loading is always direct, so a
relay there has seen no keys, and only forwards.

## What a round is made of

At the main job's load on the 16 VMs, of a worker's own time: the scan 38%, the kernel 19%, binning 7%, TLS and sockets 10%,
merging 7%, packing 4%, combining 3%.

*Kept:* the near sources are now read in order before their edges are scanned, as a bin is. On `web` they
are one site's pages, and were cold. Alternating within one process, sending went from 116 to 107 ms, and on `rmat`
nothing changed. On the VMs a round took 795 and 752 ms, against 841 and 792 without.

*Failed:* the kernel takes 13 ns a page. Without the engine's branch on pages that have no links it took 8 in about a
third of the processes and 13 in the rest, for a reason in the compiler that we did not find; a round waits for the
slowest. Removing the job's own branch changed nothing, and splitting the loop in two made it 14.

*Not kept:* one loop for weighted and unweighted links, to save the repetition in `LinksView`. On one thread of a busy
machine the quickest round was 1 to 3% slower with it and the median no different, so the two loops stay.
