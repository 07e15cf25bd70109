# Formulas, compiled onto `sendAlong`

Date: 2027-01-08. Status: standing. Only some formulas meet its aim.

## The problem

In a trial of a search team's night, four jobs had to be written in Java, for changes as small as a prior or spam mass. Formulas from Python had to keep exact sums and recovery, and take at most 1.5 times as long as the bundled PageRank.

## The parser

It is that of `--where`, Trino's, which has neither `==` nor `**`. A parser of our own would have been about as long as the translation of Trino's tree, but one more grammar to keep. So both are blanked to `=` and `*` at the same positions, and a power is then moved down the tree.
`--` is refused: in SQL it starts a comment, so `a --b` would silently have been `a`.

## How formulas run

Only the last of these was built, so the others have no figures.

| Option | Why, or why not |
|---|---|
| The interpreter of `--where` | It boxes every number |
| A column at a time, over arrays | It needs a second, batched way to visit vertices, and a loop for each operator |
| Janino | It compiles text, so safety would rest on escaping |
| **The JDK's class-file API** | About 100 lines. Each node becomes one call with a site of its own, which the JVM inlines. No text reaches the class |

What matters more than the arithmetic is what the bundled job leaves out: it stores no ranks, and skips pages without links, four in five of a crawl, until its last round. `Plan` derives both from the formulas. Totals of the old state are computed a round early, and `sum(received)` is taken at the senders.

## The bound of the sum

An exact sum needs a bound, and a formula has none. Asking the user would make a wrong guess fail late or lose digits silently. Predicting it from the last round needs a way to undo a round.
So a pass before each round adds up the magnitudes, and messages are scaled by the next power of two. That pass also computes the formula's own totals and `until`.

Its price is a second barrier, and that `sendChanges` cannot be used, since its series needs consecutive rounds. On a slow network `iterate` therefore sends whole values where the bundled job sends changes. That was not measured.

`ExactTotal` now takes signed terms and carries only once in 1,024 of them, which removes a loop from each addition.

## Figures

`bench/night/run` timed whole calls from Python, 30 rounds into a column of a kept graph of `sites` with URLs. Each cell has three alternating runs, in seconds, on two workers.

| | 500M links, 16 quiet cores | 100M links, 4 cores of a busy machine |
|---|---|---|
| The bundled `pagerank` | 3.8, 3.7, 3.5 | 2.0, 2.4, 1.7 |
| `iterate`, with `1 - sum(received)` as the dangling rank | 5.4, 5.3, 5.0 (1.4 times) | 3.7, 3.5, 3.1 (1.7 times) |
| `iterate`, with `sum(r * (out_degree == 0))` | 9.5, 9.8, 8.9 (2.5 times) | 6.0, 5.4, 5.4 (2.7 times) |
| `assign` of one quotient | 1.5, 1.5, 1.6 | 1.1, 1.0, 0.8 |

The rounds themselves take a fifth longer than the bundled job's, and the rest is the measuring pass.
After the first column was measured, that pass lost one of its two additions, a look-up of the table for each vertex, and a scan in `keep`. The busy machine showed no gain from those.

*A wrong guess.* The pass was expected to cost a few nanoseconds a source. It costs about 40. The profile suggests that calls from the shared loop over vertices are not inlined.

## What is left

- Measuring within the round, which would also allow sending changes. It needs a safe guess of the scale.
- A formula cannot read the target of an edge, or send against the edges within one job, as HITS needs.
