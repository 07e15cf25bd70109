# Kept graphs

Date: 2027-01-08. Status: standing.

**The problem.** A night is about eight jobs on one crawl. Each loaded the graph again and spelt out every URL, which was nine tenths of its time. Results passed from job to job as URLs,
so starting from converged ranks took 11.3 s where starting from nothing took 6 to 9.

[The manual](../../docs/kept-graphs.md) says what we built. Rows that give no measurement were decided by argument.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where does it stay? | In files of the catalog, and so in the page cache | In an idle executor's heap. A user's jar gets another process, every fault loses it, and it would have to yield its memory. Reading the layout takes 0.3 s for 100M links on four cores |
| What is stored? | A saved graph, whose format is stable, and beside it the layout and the dictionary's buckets as the load left them | Only the rows, *measured*: 4.5 to 5.5 s for that load, against 8.6 from the files. Only the layout: `--reverse`, `--by` and changes need rows, and every change to the layout would need a conversion |
| Who may read that layout? | The same build | A version number for the form. Forgetting to raise it would give wrong answers. After an upgrade jobs say how to renew it |
| When are names read? | A bucket at its first use | At the start. A job that saves a column spells only its few hot vertices |
| One dataset, or one for each job that writes? | One for each. The graph is a map from pieces to versions | One that grows, as a checkpoint does. It would need several writers at once, which the rule for deleting files was never checked for. A backup now joins several manifests |
| How does a job save a column? | Its main output is intercepted, and `VertexIds.write` passes the number on unspelt | A call of its own. Every existing job would have had to change |
| What does a column hold? | Only values, in the order of the vertices. The graph has their ids once, as runs | Ids too. The numbers of URLs differ between loads: changes leave gaps, and a merge of the names closes them |
| Two writers at once? | The later one to end fails, if it would not fit or would lose the other's work | Locks, which a failed job would hold. Or carrying a late column across the change, which needs both numberings |
| A vertex without a value? | 0 after changes and loads, and NaN where a job wrote no line | Nulls, which neither the outputs nor exact sums have |
| The store lags | The last state that it had whole is kept until it has the new one, and `graph rollback` goes back | Always keeping earlier versions, as tables do. That doubles the largest thing on the disks |

*A wrong guess:* that merging the names was a large part of building again. Taking the stored dictionary for `--reverse` saved 1 s of 5.5, in one run each.

**Measured.** The manual has the table. The aim was a PageRank into a column within 2 s of its rounds. Later jobs just meet it, and the first after an import misses it by up to 0.5 s.
Of a later one's 1.9 s, loading takes 0.4, the column's three copies 0.7, and the command's own start most of the rest. Keeping the graph took 15 to 22 s of its import's 40, where writing a saved graph took under 4. So it pays from the third job on.

Those runs were stopped at 200 s, over a minute into `import --graph` with three columns, and before they compared the bits. We do not know why that step took so long. At 100M links it took under 10 s, and the bits were the same.

## What is left

- `import --graph` left 927 MB where the first import of the same 100M links left 644. We did not find out why.
- Only PageRank's layout is stored. `components`, `bfs` and reversed jobs build theirs each time. The first such job could leave its own.
- An import passes all that it keeps through a temporary file, and one thread on each worker then writes the copies.
- A job that uses only vertices reads the edges too.
- Every executor is sent the summaries of all parts. At 12B vertices that is an estimated 10 MB. Nothing larger than one machine has been run.
- A column that was carried over, and is then replaced or dropped, keeps its room until the graph's next change. So do columns that one job saved together.
- Columns cannot hold text, and `JobTester` has no kept graphs.
