# PageRank on one machine, before the first release

Date: 2027-01-08. Status: standing.

These are the figures that the manual gave for builds before 0.1.0. "This version" is the last of them.

On one machine, this version is as fast as the previous one on sorted input with many cores, and **slower otherwise**. These are seconds for the whole process, in three runs each, in turn on a quiet machine:

| PageRank | This version | Previous (ab46c19e) |
|---|--:|--:|
| 500M `web` links, 4 workers of 4 threads | 13.3, 12.4, 12.7 | 17.6, 12.5, 12.2 |
| 500M `rmat` links, the same | 20.0, 19.5, 19.0 | 20.1, 15.4, 15.1 |
| 67M `web` links on one core | 19.2, 19.1, 16.9 | 16.5, 15.7, 14.0 |

With little memory the ranks are the same. These are two runs each of one worker of four threads, on a slower VM, with the input not cached:

| PageRank | Ample memory | `--memory 1500m` | The same, in a cgroup of 2 GiB |
|---|--:|--:|--:|
| 500M `web` links | 43, 48 | 52, 58 | 112, 118 |
| 200M shuffled links with hashed ids | 44, 46 | 77, 80 | 113, 115 |

**The other figures on this page are from earlier versions.**

PageRank over 500M links takes **11 to 13 s on 16 cores**. That is 30 rounds from text files to text files, with TLS and a checkpoint every
5 rounds, timed as a whole process on 4 workers of 4 threads. Each figure is the median of three runs on a quiet AMD EPYC VM.

| Graph | Whole process, s | Load, s | Round, s | Peak memory, GB |
|---|--:|--:|--:|--:|
| `web`, a crawl in URL order | 10.8 | 3.7 | 0.133 | 8.5 |
| `rmat` | 12.8 | 6.0 | 0.154 | 9.5 |
| `rmat` with three hubs | 11.0 | 5.5 | 0.111 | 7.6 |
| `web` with hashed ids, in shuffled lines | 26.5 | 12.4 | 0.358 | 11.8 |
| `web`, 67M links on one core | 16.4 | 7.3 | 0.145 | 1.2 |
| `web`, 400M links on one core, with a heap of 2,868 MiB | 63.6 | 30.7 | 0.731 | 3.1, of which the worker 2.75 |

```sh
bench/graph/measure PACKAGE/tessera WORK SEED web rmat hubs hashed one-core
TESSERA_HEAP=2868m bench/graph/measure PACKAGE/tessera WORK SEED large-worker
```

An earlier version, which took 14% longer on `rmat`, ran that job 21 to 28 times faster than tuned Spark GraphX over four benchmark runs, and once only 18 times.
It took about 21 s if a worker failed silently. [Those measurements](performance-first-results.md) have not been repeated.

[Rows of URLs](../../docs/text-ids.md) take about three times as long as numbers. On 120M links with URLs, the most that Spark was seen to finish,
it took 275 s, against 13 and 17 s for Tessera.
