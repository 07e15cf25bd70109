# A generated crawl with very large sites

Date: 2027-01-05. Status: standing.

**The problem.** The shape `web` caps a site at a million pages and gives every block of pages the same number of links. A job that passed on it ran out of memory on a
crawl whose sites span partitions, and in which 28% of links left their partition.

Any link must still be found by its number, so that machines can generate parts.

| Option | Verdict |
|---|---|
| A table of all sites | Some 30 million entries for 3 billion pages, in every process |
| A table of large sites, with `web`'s regions between them | Two mechanisms, and links a page would vary only between regions |
| **Cut the pages and their links in two at random, recursively, and stop at random** | Kept. No table, a site is found in about 20 hashes, and uneven cuts make links a page vary at every scale |

Which pages have no links is a pattern of period 4,096, with an exact share in every 16 pages. A target is moved to a page of the wanted kind by one table
look-up, where drawing again until it fits would cost unpredictable branches. `--rows` lists only pages that have links, so it is the same graph as the pairs.

Single runs on a busy machine, in processor seconds with the JVM's start:

| | `web` | `crawl` |
|---|--:|--:|
| `--links 100M` | 2.9 | 3.5 |
| `--links 40B --part 77/8000 --ids urls` | 4.5 | 2.3 |

With `--links 40B --pages 3B --largest-site 0.03 --non-local 0.25`, 31% of links leave a range of 25 million pages. With all traits drawn, seeds 1 to 6 give 17 to 29%.
