# `forEachChanged` visited the unchanged entries of a kept table

Date: 2027-01-06. Status: fixed.

Found by the independent review of 13fc7636, by reading. After `Partition.keep`, a table of `Lifetime.ROUND` gave all its entries
to `forEachChanged`, though the round had changed few or none, and a dense one left out an entry that had gone back to the
identity. Such tables took all that they held for the last round's changes.

A kept table now tracks its changes as a lasting one does, and saves them in the list of changes that its segments always had and
left empty. An empty list still means that all entries are new, so earlier checkpoints read as before. `TableModelTest` shows it,
through recoveries; its model had the same mistake.

The cost, not measured, is a bitmap or a list of keys in each round that keeps a table. Earlier results of jobs that used both
calls on one table may be wrong. No bundled job does.
