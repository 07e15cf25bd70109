# Summing a shared list of links once

Date: 2027-01-08. Status: standing.

**The problem.** A site's pages repeat its menus. On `sites`, 56% of links are in a prefix that another page of the site has too. The loop over full pieces of rows, where those links end up, was the largest entry in a round's profile.

| Option | Verdict |
|---|---|
| Code runs of consecutive sources in a target's row, and sum them from prefix sums | Not built. It is cheap to find, but only for sums and internal edges, and sections are not consecutive in the order of URLs. By arithmetic it leaves 64% of the bytes |
| Compare each row with the one before it | Not built, for the same reason: it would find a site's menu, but not a section's |
| Mine bicliques by min-hashing | Not built. It needs several passes at load |
| **A trie of prefixes, found by hashing in the pass that builds the layout** | Kept |

Each list is a virtual source in its block, so the loops of a round are unchanged, any merge works, and far links gain too. An eighth of a block's slots are set aside; `sites` uses a quarter of those.
Shared links are never counted, sorted or bucketed, which pays for finding them. After 128 rows that share nothing, the next 4,096 are passed over. Weighted graphs share nothing.

That alone left more than half of the bytes, so the targets of internal rows now take a byte each in place of four, where they are close together.

| 125M links on four workers: MB of layout | Before | After |
|---|--:|--:|
| `sites`, numbers | 374 | 182 |
| `sites`, URLs | 376 | 179 |
| Of that, the edges that every round reads | 230 | 76 |
| `crawl`, which gains only from the shorter targets | 370 | 353 |

The median round, in ms, on 16 cores of a noisy machine, in turn with 05501d78 and with its bits. The aim was 1.5 times as fast on `sites`; it is 1.16 to 1.29.

| | 05501d78 | After |
|---|--:|--:|
| `sites`, 500M links | 178, 147, 143 | 138, 127, 116 |
| `crawl`, 500M | 330, 306, 282 | 318, 301, 292 |
| `web`, 250M | 159, 140, 133 | 145, 141, 136 |
| `rmat`, 250M | 177, 159, 153 | 168, 154, 114 |

That build has other changes too. By itself, in single runs on four busy cores, this one took a round of `sites` from 65 to 50 ms and its load from 11.4 to 9.7 s; for `crawl` they went from 114 to 107 ms and from 9.6 to 10.7 s.

## What is left

- Footers. Only prefixes are shared; a second trie from the rows' ends would find them. `sites` has none, and no real crawl was measured.
- On `sites` four vertices in five are sinks, and lie between the sources in every table. Reading, clearing and merging into those arrays is now about half of what a round computes. Storing sources first would remove most of that, but changes the order of dense tables.
