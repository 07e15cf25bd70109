# Components and paths on deep graphs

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
