# Changes in place of totals

Date: 2027-01-08. Status: standing, but [predicted changes](predicted-changes.md) have replaced its choice of code and its last round.

**The problem.** With 40B `crawl` links on 600 one-core machines, each sent 75 MB a round, and spent longer in the network and the kernel (0.95 s) than in the executor (0.82 s).
Nine far totals in ten are those of one link, so their number cannot fall. Their bits can. [`Differences`](totals-as-differences.md) remembered only 11 bits of each total, so it never saved more than that.

## Where the state lives

| Option | Verdict |
|---|---|
| A second table of what each source has sent | Not built. It takes 16 bytes a vertex, and doubles a checkpoint |
| Save only that table, and rebuild the totals after a restore | Not built. Recovery would have to know of it |
| Make every `sendAlong` send changes | Impossible in general: a kernel may send in one round and not in the next, and its share could not be taken out of the totals |
| **`sendChanges`, with the last values as a cache of one epoch** | Kept. Sums are exact, so whole values and changes leave the same bits. Each epoch, and each change of scope, begins with whole values. Checkpoints, recovery and moves know nothing of it |

The cache takes 8 bytes a source, from the bins' share of the heap, or else is a file. Receivers count the routes that bring changes, so a kernel that breaks the rules fails the job.
On one machine values travel whole, as before. So they do along weighted edges, where each product is rounded. Weighted PageRank and other jobs' `sendAlong` therefore lose what `Differences` saved them, about a quarter of their bytes.

## The code

Bits for the change of one link's value, as the mean of 30 rounds on 10M links, with values scaled to 40B:

| | `crawl` | `sites` | `web` | `rmat` |
|---|--:|--:|--:|--:|
| The widest of eight, as for other values | 9.9 | 15.3 | 16.3 | 7.4 |
| The widest of four | 9.2 | 14.4 | 15.4 | 7.1 |
| **Exponential Golomb** | 8.3 | 13.3 | 14.4 | 6.7 |
| The entropy of the length, and the bits below the leading one | 8.2 | 13.2 | 14.3 | 6.1 |

## Rounding with `--tolerance`

Rounding the whole value to a power of two in each round carries the remainder, without storing it. The code drops the zeros that a message's values share. So the engine has no rounding of its own.

**Wrong guess: that an error in proportion to the change is harmless.** The commit "Send changes in place of totals" rounds that way, with finer steps in the last two rounds. On the four generated shapes such rounding ended within 0.005 tolerances of the exact run.
But rank that is rounded from one closed site into another fades only by the damping, however fast the rest settles. On closed sites of 1,000 pages, a run took 30 rounds in place of 16.

What is kept measures each round's error, and carries a bound on the distance from the unrounded run. Steps are chosen so that the bound is under a tenth of the tolerance when the job is expected to end, and it does not end before.
That is a proof, and it costs most of the gain where the tolerance is close to the fixed point's own unit, as 1e-6 is for 40B links.

## Bytes

`bench/graph/far-bytes`, for machine 234 of 600, with 11.0M far targets. It uses the real links and codes, but folds far pages onto the machine's own.

| MB that the machine sends in all rounds | Through relays | All direct | [With shortcuts](shortcuts.md), as the leader would choose |
|---|--:|--:|--:|
| 30 rounds: release 0.1.0 | 1,300 | | |
| Exact changes | 1,006 (-23%) | 523 (-60%) | 613 (-53%) |
| `--tolerance 1e-6`, 32 rounds: release 0.1.0 | 1,578 | | |
| Rounding in proportion to the change, not kept | 743 (-53%) | 387 (-75%) | |
| **Rounding with a bound** | 1,039 (-34%) | 540 (-66%) | 638 (-59.6%) |

## On real processes

125M `crawl` links on four one-thread workers of a busy machine, each with a loopback address of its own so that changes travel. A small graph's values have more bits, so exact changes save less and rounding more.

| 30 rounds | 05501d78 | Changes |
|---|--:|--:|
| MB sent, with the same bits in the ranks | 341 | 292 |
| The median round in ms, in five pairs of runs | 94, 87, 82, 81, 74 | 109, 106, 90, 98, 78 |
| With `--tolerance 1e-6`: MB sent | 415 | 207 |
| The median round, in one pair | 165 | 164 |

A worker that was killed in round 8 left the rounded ranks bit-identical. **Where bytes are as cheap as on loopback, rounds take 5 to 22% longer.** Coding and decoding take 6 to 8 ns a value. Writing lengths a word at a time changed that by less than the noise.
The code saves about 0.2 bytes a value over the widest of eight, which took 4.4 ns in a prototype. So by arithmetic it pays only where a byte costs over about 15 ns, over all its hops.

## Making changes as cheap as whole values

On 300M `sites` links between four loopback hosts, the code took 9% of what a round computes, and adding the last totals to the changes 7%. Clearing the table took 5%.

| Option | Outcome |
|---|---|
| Clear and add a block at a time, while the kernel has it in the cache | No gain. **Wrong guess: that a block's internal links stay near it.** The first block already reaches the end of its partition |
| **Copy the last totals in place of clearing** | Kept. The copy takes under half as long as the two passes did, beside the same kernel |
| **The widest of eight for exact changes, on up to 128 workers** | Kept. Round 29 sends 6.6 MB in place of 5.6. Rounded values and larger clusters keep the Golomb code, so the counts for 600 machines stand |

The two were timed by the clock only together. A round of `sites` took 123, 109 and 123 ms on four busy cores, against 175, 162 and 160 for 05501d78 in turn: 1.3 to 1.5 times as fast, against an aim of 1.5.
Rounds of `crawl`, `web` and `rmat` are [no longer slower](checkpoint-timeline.md#against-05501d78).

The last round takes about twice as long as the others here, and sends four times the bytes, since it alone serves the sinks. On a slow network it follows those bytes.

## What is left

- Time the two codes in alternate rounds on a real network. The widest of eight may well be the better one for changes too.
- The last of 30 rounds includes the sinks, and so sends whole values to the sources too. Sending changes to those would save about 6% more, by estimate.
- With a tolerance every round includes the sinks. Leaving them out until the end is near would save their bytes, but could change the number of rounds.
