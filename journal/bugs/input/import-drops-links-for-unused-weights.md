# Import dropped links for weights that no job used

Date: 2027-01-06. Status: fixed.

A tester of the operator's tools found it. `import` checked weights as `paths` does. With `--max-bad-records` it dropped a link with a
negative weight, which plain `pagerank` keeps, so the ranks differed from those of a run from scratch
(`import-drops-links-for-unused-weights`).

Without `--weighted` it now keeps such links. A weight that is not a number, in a column that other jobs would not read, is saved as -1. A
job that uses weights refuses a saved graph that has a negative one. `SavedGraphTest` shows it.

The format of a saved graph is unchanged, but an earlier release does not check its weights. The cost is that `paths` cannot skip such links
in a saved graph, only in the original files, and that `import` parses numeric text with a header and weights by the general parser, which
was not measured.

Graphs that were imported with `--max-bad-records` lack such links; the import reported them as skipped.
