# Alerts, and a dashboard that answers for the whole job

Date: 2027-01-10. Status: standing.

**The problem.** Tried as a ranking team would, nothing could alert on stale ranks, a stalled crawl or a full disk. In a browser, a load of URLs said "about 1 s left" three times,
a serving job showed 14 ms for a round while its client waited 123, one fault had three costs, and a cluster without a majority showed empty boxes.

## What is collected

| Figure | Taken | Not taken |
|---|---|---|
| Requests | The leader times each call and lookup, in 18 buckets for each job or table that exists. That includes the checkpoint | Telling reads from updates, which would decode each read once more. Times at the clients, which nobody could scrape |
| Disks | One thread in each node asks every 5 s, and heartbeats carry the last answer | Asking on the event loop, which a hung disk would stop. A task of the core, which would reshuffle every seed |
| A frontier's counts | Each scrape sends it a query. That round also ends the leases that have run out | Aggregates of its rounds: when the crawlers die there are no rounds, and the last count of leases would stand for ever |
| Stages, idleness, memory, temporary files | The leader adds up the heartbeats that it has anyway, twice a second, and writes the sums in `done` | An event for each stage. It would outlast a leader, but adds writes to the load, and scripts take any event for progress. Sums in each step's report, which would read `/proc` in every round |

So a new leader forgets the stages before it, and a stage of under 1.5 s has no idle share.

**Cost.** PageRank on 600M links between URLs, 24 workers of one thread on 32 cores, in turn, with the same ranks: 40.5, 30.1, 27.2 and 37.9 s before, and 34.9, 30.7, 27.0 and 26.7 s after.
The first pair had a busy host, and the last run before had an output of 13 s for no known reason. No cost shows in that noise. Nobody watched or scraped during these runs, and no wider cluster was timed.

## One bar

The first dashboard had a bar for each step, since one bar needs weights. But PageRank's shares on URLs barely depend on the scale:

| % of the job | Reading | Numbering ids | Numbering rows | Building | Rounds | Output |
|---|--:|--:|--:|--:|--:|--:|
| 140B links on 128 machines, 366 s | 39 | 12 | 4 | 6 | 15 | 9 |
| 20M links on two cores, 35 s | 31 | 12 | 6 | 9 | 17 | 8 |
| 45M links on two cores, 22 s | 45 | 14 | 4 | 9 | 12 | 13 |

The page has such shares, and prefers those of an earlier run. Its estimates against the truth, once each on a busy machine:

| Run | While reading | After that |
|---|---|---|
| 30M links in cold JVMs, by the usual shares | 1.6 to 3.3 times too long | Up to 8 s too long, of 42 |
| 45M links, by that run's shares | Within 2.2 s, of 23 | Within 2 s |

The shares for numeric ids are from one run on generated input, with reading doubled for files. They are a guess.

## One cost for a fault

`lost_seconds` is the cost. The page takes it out of the phases, and no longer shows a recovery's `seconds`, which in a first load run to the load's end.
One recovery can end several faults, so each later fault records what was lost before it. At first that was read after the load had been marked as interrupted,
and gave the first fault 3.9 s of a total of 1.2. A test in the simulator found that.

## Blame

A stall names the worker that the others waited for, also when it read the only gzip file. The listing now says so in a note that names its stage, and the page links the two by that.
The first threshold, 64 MiB of estimated text, missed a file that took 16 s: the estimate is three times the file's size, whatever it holds. It is now 8 MiB of the file.
Advice on temporary files first fired for a sound load that used 5% of the heap. Loads always write them, so only those of rounds count.

## Links to live controllers

Twice the page offered what was alive at its last answer, and twice that was wrong. It now asks each controller's `/health/live`, which lets another origin read the answer only if it names the cluster's id.
A request without CORS could not have told a controller from whatever took its port.

## promtool

conda-forge's `prometheus` lacks it, and Debian's starts a server when it is installed, so CI unpacks that package. Besides the rules' own tests, one test gives `promtool` the series of a real cluster,
since a rule with a wrong name or label is silent for ever.
