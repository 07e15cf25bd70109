# Saved graphs, and changes

Date: 2027-01-05. Status: standing.

**The problem.** The second night cost as much as the first, and three algorithms parsed the same crawl three times.

**What is saved.** Rows, and not the built layout, which depends on the cluster and changes everywhere when 3% of the pages do. A saved graph is
the [load's own blocks](sorted-rows.md) with each row's targets sorted and stored as gaps, in zstd frames of 8 MiB before compression. A frame is a
split, and its checksum is the split's version, so the one scan places, claims and verifies them as it does any other input.

| 60M links | Bytes a link |
|---|--:|
| `crawl`, seed 1 | 1.78 |
| `crawl`, seed 2 | 1.57 |
| `web` | 1.65 |

That meets the requirement of 2.5 and misses the aim of 1.5. These graphs are small: a far target's gap grows with the number of pages. WebGraph's copying of
earlier rows was not built.

**Changes** are rows of a higher precedence in the same merge, and removals are rows of the highest, which are then left out. Nothing else knows of
them: degrees and the set of vertices are derived from the merged stream, so a page that nothing mentions drops out by itself. A page that was listed,
or has an empty list, is a row without edges, and so survives being saved. A page that is only a target is not saved at all.

**A trap.** Reverse edges are normally added while parsing. With changes, that would keep the reverses of replaced links, and let a reverse edge
replace a row. So `--undirected` with changes shuffles twice: once to apply the changes, and again with the reverses of what is left.

**A second trap,** found by comparing digests. A graph whose weights are all 1 is summed without them, which rounds differently. Whether there are
weights was decided from all that was read, so a replaced row could change the lowest bits of every rank. With changes it is now decided after the merge.

**Writing.** `import` is an ordinary job with one pass, so it gets the output protocol, `--overwrite` and recovery for nothing. The output API
gained a binary format for it. Its load keeps the rows, and builds no edges.
