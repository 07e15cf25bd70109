# Questioning a kept graph

Date: 2027-01-10. Status: standing.

## One vertex

**The problem.** To see one page's rank and links took an export of the whole graph. The aim was 50 ms.

| Option | Outcome |
|---|---|
| A job | Its start alone takes over a second |
| A published table of every row | A second copy of the graph, with each target spelt out |
| The saved rows and names as they were | Their frames hold 8 MiB, and a page's links lead into many of them |
| Small frames in the manifest | Every executor is sent the manifest, which would grow a hundredfold |
| **Pages of 64 KiB within those frames, and an index of them in each part** | Chosen. zstd frames can be joined, so the manifest and its readers are unchanged |

The leader only says which pieces are live, and passes on reads of byte ranges, with the hedged reads of published tables. `VertexQuery` runs in the command or the HTTP server, so the core still knows nothing of graphs.
A holder serves a range at once if it has the checksum that the client expects, and otherwise checks its whole segments. So a client cannot have a good copy declared damaged. Columns have no checksums but their segments', and cost a check of 4 MiB each.

**Measured** from Python on 200M links of `sites` with 17.9M URLs and two columns. Three controllers, three workers and the client shared two cores of a machine whose load was over 100. Every answer was compared with the imported row.

| Pages, with 55 links on average | Median | 90% | 99% |
|---|--:|--:|--:|
| The first 1,000 after the cluster's start | 50 ms | 86 | 131 |
| The next 1,000 | 36 | 59 | 94 |
| The next 1,000 | 21 | 32 | 46 |
| 300, with a worker paused | 18 | 27 | 82 |
| 500, with it killed | 17 | 26 | 39 |

The very first answer took 1.1 s. The command takes 0.79 to 0.86 s, where `--version` takes 0.30 to 0.34 and `graph list` 0.34 to 0.43; the rest is code and libraries that are not in the start-up cache.

*A wrong guess:* expanding a block of 131,072 ids to find one was thought to be free, and was a fifth of the profile.

**What is left.** Nothing is cached, so each query fetches the summaries of all parts, and the index of each part that it touches. At 12B vertices that is an estimated 10 MB and 150 KB each, and would miss the 50 ms. Nothing larger than one machine has been run.

Pages make a saved graph of 37.5M links 3.4% larger than 0.3.0 wrote it, and 0.3.0 reads it with the same ranks.

## Conditions on columns

**The problem.** To rank only the pages with `spam < 0.5` took an export, a filter of the crawl and another import.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What does a job see? | The induced subgraph | Every vertex, with fewer edges. The random jump would still go to spam |
| Where are edges dropped? | As the saved rows are read, so the graph is built once | By source, and again after reversing. It needs no set of vertices, but three builds |
| Who tests the columns? | One stage, whose bitmaps every worker then fetches | Each worker. It would read 8 bytes a vertex in place of one bit |
| An export? | Its kernel tests each vertex, on the stored layout | The same subgraph. That builds edges for nothing, and cannot be empty |
| With `--changes`? | `--where` still tests their records, as in 0.3.0 | |

**Measured** once each, as whole commands on 37.5M links with 6.1M URLs and two cores of a busy machine. The condition kept 94% of the pages and 45% of the links.
Five rounds of PageRank into a column took 7.5 s, against 3.3 s without the condition and 7.4 s with `--reverse`. An export took 6.7 s against 6.2. The ranks had the bits of a job on files that a script had filtered.

**What is left.** The bitmaps stay on each worker's heap until the job ends, and admission does not count them: 1.5 GB for 12B vertices. Columns of vertices, such as the labels of `components`, cannot be tested.
