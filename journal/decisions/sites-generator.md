# A generated crawl in the order of fetching

Date: 2027-01-08. Status: standing.

**The problem.** `crawl` and `web` are sorted by source, have about 13 links a page, and share no lists of links. A real crawl is
stored in the order of fetching, repeats each site's menus, and mostly names URLs that were never fetched. So those shapes flatter a
load and hide what shared menus could save. The shape `sites` is fitted to published statistics, and any link of it can still be made
from its number alone.

| Trait | Published | `sites` |
|---|---|---|
| Links a page: mean, median | 60 (Babbar), 47 (Web Almanac) | 55, 48 |
| Links that leave their site | 9 to 13% | 10% |
| Links in a prefix shared with the site's last page | No direct figure; WebGraph copies 68% of cnr-2000's links | 55 to 57% |
| URLs never fetched | 83 to 85% | 80% |
| URL length: mean, median, p95 | 77, 67, 157 | 81, 76, 139 |
| Sites, for about 2.4B fetched pages | 42.7M (Common Crawl) | 39.7M |
| Pages of site 1, 10, 100 and 1,000 | 18.4M, 956k, 175k, 39k | 20.4M, 1.8M, 290k, 58k |

The published figures are those that the design was given; their sources were not opened again. Those of `sites` are from 24M links,
whole or as a slice of 140B, and from all sites of 140B links.

Small whole graphs have far fewer distinct names than one machine's share of a large graph, so time loads on both:

| 24M links | Distinct names a link | Distinct far targets a link |
|---|--:|--:|
| A whole graph | 0.092 | 0.019 |
| A slice of 140B, with 16 pages a visit | 0.22 | 0.047 |
| The same with 10, the default | 0.25 | 0.048 |
| The same with 1: fully shuffled rows | 0.70 | 0.071 |

An earlier model of the same statistics gave 0.29 and 0.83 for the slices, so `sites` may be a little easier. My first guess of 16
pages a visit was easier still.

| Option | Verdict |
|---|---|
| Shuffle the rows of `crawl` | A row's place in the file needs the sum of all degrees before it |
| Draw each page's degree without regard to its site | Pages with few links would cut their site's menu short, and menus would not be lists that pages share |
| **Give every 64 rows 3,520 links, and divide them by the pages' weights** | Kept. A link's row is found with one division. The price is that a page's degree depends a little on its neighbours, so `--visit-pages` gives another graph with the same statistics |

Sites are found by cutting at random, as in [`crawl`](crawl-generator.md). Equal shares of pages for each power of two in size would make site 10 about fifteen times too large, by calculation, so the shares taper above 1,024 pages.

**Where it differs from a real crawl.** Rows of URLs take 7.3 bytes a link in zstd, against about 18 that the target assumes: the words come from a
small vocabulary, and a site's rows are only 64 apart. No site has under about four fetched pages. All URLs are already normalised, and no page is fetched twice.
