# Components and paths on deep graphs

Date: 2027-01-04. Status: standing.
`Links` is no longer in the code.

**Problem.** If every page starts with its own id as its label, then on a road map with ids in order
nearly every label falls in every round, for thousands of rounds.

All figures are for a 1500 x 1500 grid with a tenth of its roads missing, on 16 cores and four worker
processes, with checkpoints and TLS (`bench/jobs/run WORK roads` makes such a grid). The machine was
busy, and more so for the first row, so trust the counts before the seconds.

| Components | Ids in order | Ids scattered |
|---|---|---|
| Only pages with no smaller neighbour start with a label | 665M changes, 3,000 rounds, 58 s | 28M, 2,252 rounds, 23 s |
| Each partition first joins its own pages (6ab5f41) | 0.7M changes, 36 rounds, 2.3 s | 31M, 2,558 rounds, 16 s |

**A wrong guess.** We expected the first to be enough, because a whole grid has one local minimum.
With holes it has tens of thousands, and their labels chase each other across the map. Spreading a
hash of the id in its place would bound the changes but keep the thousands of rounds, so it was not
built. Islands cost 8 bytes a page, and are derived: a recovery builds them again. They needed pages'
places in `Links.View`.

**Paths** relax the pages that changed, so a round follows the frontier: 3,000 rounds with a median of
4.3 ms (ids in order) and 6.5 ms (scattered), at 30,000 changes a round. On a chain, with one change a
round, it is 2.7 ms. Each page changes about 40 times under random weights; holding back far pages, as
delta-stepping does, would trade some of that for more rounds, and has not been tried.

## Components of a graph with hashed ids

**Problem.** With hashed ids almost no edge stays inside a partition. While the smallest label spread, nearly every edge carried an update in each of three or four rounds.

| Method | Core-seconds in kernels | Seconds of rounds |
|---|--:|--:|
| The smallest label spreads (ce631d0) | | 12.1 |
| One label spreads from the vertex of greatest degree first, and crosses each edge once (302c73d3) | 15.2 | 8.5 |
| **Once a round offers that label over 1 edge in 200, unlabelled vertices look for it instead** (9e630a45) | 5.7 | about 3 |

Those are single runs on `web` with 60M edges and 4 cores of a busy machine, with identical outputs. The last method is the bottom-up step of direction-optimizing
breadth-first search. A vertex cannot stop at its first labelled neighbour, because reads are batched. So it asks one neighbour in each round, as Afforest samples edges (Sutton, Ben-Nun
and Barak, IPDPS 2018), and only those still unlabelled after that ask all of theirs. The two thresholds were not tuned. A road map should never reach the first; that was not timed again.

On a quiet machine with 200M edges, [the rounds are 5.5 times as fast as at ce631d0, and the whole job 1.9 times](plain-updates.md), against a target of 2.5.
The first figure flatters: it leaves out passes, and one of those now builds the local components. Rounds are 2.5 s of the job's 12.8. In the profile, most of the rest is loading.
