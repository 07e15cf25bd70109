# Narrow totals

Date: 2027-01-10. Status: standing.

**The problem.** Four vertices in five have no links, and until the last round PageRank sends them nothing. But they lie between the sources, so a round copied their totals, and streamed past them three more times.

**The roofline,** counted for one of the target's workers: 1.09B links, 94M vertices, 20M sources, about 42M binned edges and 29M far totals each way.

| GB of memory traffic in a round | Before | Now |
|---|--:|--:|
| The table: copied, read, and merged into twice | 5.3 | 1.1 |
| Edges, routes and degrees | 1.0 | 1.0 |
| The sources' values, and the last ones | 1.0 | 1.0 |
| Bins | 0.9 | 0.9 |
| [Histories](predicted-changes.md) | | 0.9 |
| All | 8.2 | 4.9 |

At 10 GB/s a core, that is now 0.5 core-seconds. A round takes about 1.5 on the VMs. The rest is instructions, in a flat profile whose largest loop has a tenth.

## Options

| Option | Verdict |
|---|---|
| Number the sources first | It changes the order of vertices, which kernels, outputs and kept graphs see |
| Store positions among the sources in the layout | Rounds that include the sinks would need the inverse, and stored layouts a conversion |
| **A version of a dense partition may be narrow: by rank in the bitmap of sources** | Kept. The layout is as it was, and merging a total takes a population count more. Whatever needs a wide array makes one, and a partition that keeps needing them stays wide |

**Wrong guess: that this saves a third of a round.** In profiles of 600M `sites` links, on a processor with 260 MB of cache, the loops fell by about 11% beside those that had not changed.
On the VMs the loops that it shortens had a larger share, 5.1 s of 20 for merging and 1.0 for copying, but it was not timed alone there.

| Also | Gain by itself |
|---|---|
| A narrow version is saved as it lies, and restored so | 58 MB to 50 there, and 89 to 75 on a VM. A restore no longer makes a wide array |
| A kernel visits a batch's sources in a counted loop, with their positions known | The loop had 78 instructions. Kernels fell from 0.73 to 0.80 of the time of the internal edges to 0.52 to 0.63, in two profiles each |
| Arrays are made when they are first needed | One wide array in the job, in place of two. The last round now pays for it |

## Other jobs

Seconds in all rounds, with 60M links on two workers of four busy cores, in turn. The outputs were the same. Rounds now include making the arrays, which the step before them did.

| | aa94e8a0 | With these changes |
|---|---|---|
| `components` | 1.26, 1.13, 1.15, 1.37, 1.26, 2.06 | 1.52, 1.07, 1.32, 1.40, 1.30, 1.26 |
| A minimum, as formulas | 3.27, 3.57, 3.05 | 3.27, 3.27, 4.05 |
| PageRank, as formulas | 0.60, 0.48, 0.54 | 0.62, 0.52, 0.65 |

The noise is larger than any difference, but the last row is slower in each pair. They were not timed on a quiet machine.

## Not built

- **Bins of 32 bits.** Most changes fit, but a large site's shared list does not, so they need exceptions. About 5% of a round, by estimate.
- **Summing a shared list's members in a register,** for about 2%.
