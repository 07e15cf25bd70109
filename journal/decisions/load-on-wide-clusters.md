# The load on wide clusters, and what is left of its cost

Date: 2027-01-08. Status: standing. Fetching ahead has [since been changed](rows-in-large-pieces.md).

**The problem.** [On 144 one-core machines](../measurements/beyond-128-workers.md), some of them five times as slow as the rest, URLs loaded in 185 s against 156 for 05501d78.
The machines' own counters showed why. In an earlier run, numbering rows sent only 56 MB a worker, yet took 43 s, and 22 processor seconds of the mean worker, most of them outside its tasks.
Each of 16 tasks asked each of 143 workers, over two hops, so a message cost about 1.5 ms. Building partitions fetched 60 MiB in 82,000 blocks and 2,257 answers.

Together with changes to the merge of names, those below took that load to 96 s, and that of `rmat` from 39 and 22 s to 19 and 10. None has been timed alone on real machines.

| Change | Evidence | Not chosen |
|---|---|---|
| From 24 holders up, a worker fetches for all its adjacent tasks at once, as far as that fits in memory (`ReadAhead`) | Simulated names on 140 workers take 53,000 requests in place of 303,000. An input whose ranges are dealt in scattered intervals gains only a tenth | Holding messages back to send them together. At 16 a second on each link, that needs a delay of 200 ms. Pushing rows, which a recovery could not repeat in part |
| A load that has moved more than its windows hold opens shortcuts | Every byte travelled 1.85 times | Always, which would cost a small job a handshake for each worker |
| Numbered rows have blocks of at least 3,072 | They averaged 750 bytes | |
| A decision travels with the next command, and short summaries with their tasks' report | Nine such steps took 4 to 5 s. A load of numbers now has 9 steps in place of 15 | |
| No replicas are made during a recovery | They held up two recoveries for 23 and 26 s, one of them after the last round. Spare copies do the same in the background | |
| Options are checked beside the scan of an input of over 1 GiB | The driver's first reads of HDFS took about 4 s | For all inputs. A worker's error could then overtake the check's clearer one |
| Dense ids are listed and looked up in bitmaps | Lookups took 0.9 of 55 processor seconds on `crawl`. Not timed alone | |

*A wrong guess:* that the driver's seconds went to resolving each file's links. HDFS does not take that path.

## Numbers on 16 cores: the aim is missed

500M `crawl` pairs (seed 90417), four workers of four threads, Parquet output, on a quiet EPYC machine, in turn. The ranks were bit-identical.

| Seconds | 05501d78 | bb94bd4a |
|---|--:|--:|
| Whole process | 16.0, 13.1, 13.2 | 12.4, 12.4, 11.4 |
| Loaded at | 7.7, 5.5, 5.6 | 6.0, 5.5, 5.0 |
| Output | 1.5, 1.4, 1.3 | 0.5, 0.5, 0.5 |

That is **1.06 times by medians, where 1.3 was wanted**. [An earlier build](../measurements/6d8d5455-on-16-cores.md) had 1.19 on another such machine, where both builds' runs differed as much.
[e82d75b0](../measurements/e82d75b0-on-16-cores.md) had 1.07: 12.6, 13.9 and 13.7 s against 15.0, 12.5 and 14.6, which is within the old build's range.
One profile of 250M links, on two workers of two threads, shows no large remaining item:

| | Share of the executors' processor time |
|---|--:|
| The loops of 30 rounds | About 25% |
| Compilers and the interpreter | 22% |
| zstd, a third of it waiting for matches that are not in the cache | 12% |
| The loops of the layout | About 10% |
| Clearing fresh pages | 6%, and 12% if the host had taken them back |
| The network | 6% |
| Parsing | 3% |
| Writing and reading rows | 3%, and as much for their pages |

So building straight from the parser would gain at most 6%, and lose what a recovery needs. The cores were about 95% busy from the first task on, so overlapping stages gains nothing on one machine.
The compiler's time is spread over 865 methods, none with over 3% of it. Moving ten loops of the layout into methods of their own took a fifth off its time during the layout, in three pairs of runs.

## Faults in the load

One run each on 16 one-core workers, with the same bits. T was the first run on its machine, and about a fifth too slow, so these are not ratios.

| Seconds | 1,600M numbers, T = 52.7 | 700M URLs, T = 55.3 |
|---|--:|--:|
| A silent death at 70% of the load: the job; its recovery, after 3 s of silence | 47.4; 3.5 | 46.4; 4.2 |
| A kill every 5.3 s: loaded; done | 24; 131 | Not run |

In the first of those, the death of the numbers' worker fell in the exchange of keys, at the very end of the load.

## What is left

- Stages still end in barriers, and a worker of one thread computes nothing while it fetches.
- With `--store`, a death before the files of the partitions are uploaded reads the dead worker's splits again. Storing the numbered rows too would, by estimate, cost a job as much as it saves.
- A task that still has to fetch is lost with its epoch.
- The rows of a sorted input are kept although only their own worker could use most of them. Their pages could hold the layout's temporary file.
- With 17.5B links on 16 machines, tasks waited 32 to 44% of their time for answers read from cold disks. The answering threads were at most 40% busy, so we added none. Trimming a block reads it apart from its neighbours; trimming less would save reads and cost bytes, and has not been measured.
