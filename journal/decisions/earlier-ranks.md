# When starting from earlier ranks pays

Date: 2027-01-05. Status: standing.

These are the measurements behind [the advice on `pagerank --start`](../../docs/pagerank.md#starting-from-earlier-ranks). Reading the ranks takes about 1.5 microseconds of one core for each page.

**Most nightly jobs should not use this.** Reading the earlier ranks costs as much as 25 to 65 rounds, so it pays only if it saves more than that: with a
tolerance far below 1e-6, or a damping near 1. On 20M `crawl` links and four threads, with 3% of the pages changed, it cost 1.7 s (2.3 s with URLs) and
saved 11 rounds of 26, or 0.7 s.

**It saves rounds only with `--tolerance`, when the graph has changed little, and when it converges slowly from equal ranks.** Crawls usually do
converge slowly, because most links stay within a site. These are the rounds needed to reach a tolerance of 1e-6, on graphs of 2 million links:

| Graph | From equal ranks | From the ranks of a graph that lacked 0.1% of the links | 1% | 10% | 50% |
|---|--:|--:|--:|--:|--:|
| `web`, like a crawl | 45 | 16 | 22 | 30 | 36 |
| `rmat`, well mixed | 10 | 8 | 8 | 9 | 9 |

If your graph converges in about a dozen rounds anyway, do not use it. It can then even cost rounds: one such graph took 17 instead of 12.
