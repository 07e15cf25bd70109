# The whole check, on 2a0c09c0

That is the last commit to change the system. **The check failed: in two scenarios, a batch job took too long to move after a power loss.**
No update was lost or doubled, no read was stale or mixed versions, no backup was inconsistent, and no output was wrong.

The check ran once on abf3def0, and after two further fixes once on 2a0c09c0, with the same fresh seed (73019) and the same placement.

| Commit | Run | Faults | On the leader | Updates saved | Reads | Leases | Batch jobs | Longest time with no save | Broken |
|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| **2a0c09c0** | `faults/check` | 732 | 252 | 56,323 | 51,500 | 173,674 | 557 | 37.2 s | `progress`, in 2 of 71 parts |
| **2a0c09c0** | `faults/machines` | 346 | 15 | 3,469 | 3,201 | 14,742 | 7 | 37.3 s | nothing |
| abf3def0 | `faults/check` | 736 | 257 | 53,276 | 48,606 | 163,454 | 542 | 33.9 s | `progress`, in 1 of 71 parts |
| abf3def0 | `faults/machines` | 352 | 15 | 4,352 | 4,047 | 18,590 | 8 | 33.3 s | nothing |

## What failed

1. **`five_controllers`, on both commits, and `nights_under_load`, on 2a0c09c0, broke `progress`.** After a power loss on all nodes, one batch job
   had over 60 s without faults and ran no round. On 2a0c09c0 those recoveries took 38 and 54 s, and the next fault came before the next round.
   The jobs then ended with right answers. **This is not fixed**, and neither was run again.
   The two scenarios shared one 8-core VM, at load averages of 90 to 134, and on 2a0c09c0 they lost power within 4 s of each other. Earlier checks
   gave each scenario a VM of its own. So starvation is the likely cause, but that was not shown. A batch job also waits up to 10 s for serving jobs to recover.
2. **Healthy workers were left out with no fault**, which the verdict on real machines does not judge. As about six jobs started together on one-core VMs, there were two
   notes that a worker "is left out: its executor has not started", and six on abf3def0. On abf3def0 a worker that had not been slowed was also named for its processor,
   though it had been killed and had its disk filled.
3. **A job can still run out of memory after its rounds have begun.** On three workers of two threads, `components --memory 256m` on
   `generated:web?seed=1&links=40M&hubs=3&ids=hashed` does so while it writes its output.

## How it ran

`faults/machines` had 36 one-core VMs with a worker each, three controllers with three cores each, and one VM for the clients and HDFS. Jobs had 72 partitions.
The table counts the timetable's faults, less those that found no file of input to damage. Few found one: 1 of 30, and 7 of 30 on abf3def0. From outside came:

- during the bursts, 8 workers cut off from some or all nodes, and for two minutes a slow link, a lossy link and a slow disk, which was named;
- afterwards, each controller cut off, 13 clocks stepped by an hour or three days, and a power loss on all nodes in which two disks were erased.

The cuts were made with routes, so a new connection from the cut machine failed at once instead of hanging. All of the load moved 37 s after everyone was back (40 s on abf3def0).
A burst strikes 22 of the 36 workers, so few batch jobs ended, and the nightly pipeline did not get far. Its changes and removals are checked by `nights_of_urls` and `nights_of_numbers`.

`faults/check` ran three clusters, each alone on an 8-core VM, 45 scenarios two at a time on such VMs, and 23 three at a time on ten cores of a shared machine.
The clusters of seeds 40823 and 40824, which broke `nobody-evicted` [on e56b040f](e56b040f.md), held unchanged in a rehearsal on bb8d9e57.

## Tried by hand

For 55 minutes, on several commits up to 28305517, the new features were misused. About 900 small and 70 large random cases were run and compared with
a plain program and with runs from scratch. They mixed every format and graph job, odd ids, huge rows, changes, removals, saved graphs, weights, seeds, hosts,
small heaps and killed executors. None gave a wrong answer. Inputs were also replaced under recovering jobs, and `--overwrite`, `--attach`, jars and the data of ab46c19e were tried.
These were found by hand or in rehearsals:

| Tried | Result | On 2a0c09c0 |
|---|---|---|
| `--header --ids text --removed` | **The first id was taken for a header, and its page stayed, with exit status 0** | Fixed |
| Tables that take over half of a small heap | They passed the check of their size, and then ran out of memory in a round | Refused at once, except as above |
| `--zookeeper` and `--checkpoints`, with every disk erased | The job's jar was lost, and it waited for ever | Fixed |
| Damaged files on four machines, and then one full disk | The job failed, though five disks were healthy | Fixed |
| Parquet lists with empty pages, as Arrow writes them | Refused as damaged | Fixed |
| `--skip-if` on a saved graph | Ignored in silence | It gives a note |
| The seed 18446744073709551615, on a graph with signed ids | **Taken for page -1** | Not fixed |
| An id that starts with `#`, in `--removed` | Ignored as a comment, though CSV and Parquet allow such ids | Not tried again |
| A part file cut to no bytes, then `--attach` | Exit status 0 | Not tried again |
| Resuming a PageRank that ab46c19e left unfinished | It fails as "not deterministic" | Not tried again |

## Not run

`many_workers`; any cluster of more than 36 workers, such as the 132 of the last check; and all that [promises.md](how-promises-were-checked.md#not-checked-here) lists as not checked.
