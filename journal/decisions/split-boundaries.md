# Why a split that is read where it lies still opened new paths

Date: 2027-01-04. Status: partly replaced by [one-input-mechanism](one-input-mechanism.md): how splits are assigned.
`Readers` is no longer in the code.

**The problem.** On 600 machines, loading took 32 to 153 s, against 20 on 64. Five epochs of 25 s each ended because a
worker could reach none of a block's three DataNodes ([scale](../measurements/scale.md)). Yet a split is given to a machine that holds it.

**Wrong guess: that `Readers` had taken those splits from a holder at its limit of memory.** We had that from reading the
code, and had not worked out the limit. It is 1.9 shares. We ran the real `Readers` on a model of that input: 600 writers, five
files of three blocks each, speeds that differ by 20%, and 0, 3 or 12 machines out. Nobody read more than 1.22 shares, and none
of 27,000 splits went to a machine that did not hold it.

**The cause is at the edges.** A split needs bytes that are not in its block:

- the file's first four, which say whether it is text, gzip or Parquet;
- the byte before it, which says whether it starts a line;
- the rest of its last line.

The writer's machine holds all of those. But splits move to the other two holders, from a slow machine or a missing one, and
`generate` gave each *block* its own pair of them. In the model about 1,300 splits, on 355 to 383 workers, needed a block that their
reader did not hold. Three of the five failures named a writer's first file, as a read of its first bytes would.

| Option | What it costs | |
|---|---|---|
| Count as a split's holders only those that hold all it needs | That is the writer alone, so a slow or dead one has no relief | No |
| Guess the format from the name, and look only if the text is malformed | A gzip file that was stored without compression is mostly valid text: a wrong answer | No |
| Cut tiny splits across each boundary | They are still remote once the writer is dead, and the format is still unknown | No |
| Hand a split that cannot be read to another worker, within the epoch | It would save about 15 of the 25 s, and none of the wait for a path that opens late. Links that were already parsed must be taken back | Not built |
| Give all blocks of a file the same holders | By arithmetic, with five files two holders read 270 MB again after a death, where eight read 170 | Kept |

**Checked on a real HDFS,** of 12 DataNodes on one machine, with blocks of 4 MiB, 40M links and 11 workers. We counted reads in
the DataNodes' client trace, three times for each layout, in turn, and left out the controller's samples.

| Holders are chosen | Workers that read from another DataNode | Such pairs of machines |
|---|--:|--:|
| For each block | 10 of 11 | about 25 |
| For each file | 0 | 0 |

The model gives none at 600 either, and the longest reader is no longer.

**What this does not show.** It has not been run on a network where paths fail, so we do not know that it cures the slow loads. And
it helps only an input that `generate --part` wrote. One that HDFS placed at random has these reads, as every Hadoop job has;
they are small, and matter only where paths do not open. Files of one block have none.
