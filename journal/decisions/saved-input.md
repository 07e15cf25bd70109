# A serving job saves its parsed input

Date: 2027-01-08. Status: standing. It replaces the digests and the rules of [the bugs about old builds](../bugs/old-builds/README.md).

## The problem

A serving job's acknowledged updates cannot be computed again, but every recovery parsed its input files again. Dense tables are saved by the place of a vertex, and text ids by their rank among all names.
So the updates were only as safe as files that Tessera does not own, and as a parser that could never change. Fourteen fixed bugs came from that. Their fixes were digests of every file, a reflection proxy
that showed old versions to the parsers, a check that parsed each file under every other suffix, a file `_same-names` for the user to make, and four generations of rules on 107 lines in 26 files.

## The decision

The job parses its files once, and its tables are always loaded from what that saved, in the first epoch too. `tessera.core.saved` has the protocol.

| Question | Options | Chosen, and why |
|---|---|---|
| What is saved | A copy of the files; the built layout; parsed rows and fields | Parsed. A copy leaves the parsers frozen, and the layout depends on the heap and the release |
| Where | A dataset of its own; chains in the job's checkpoint | Chains. Copies, repair, drains, `--checkpoints`, backups and restores then needed no change, and the checkpoint that answers the first call is the one that holds the input. A second dataset would have needed a second owner, and a commit across both |
| Who reads it | Any worker, from the store; only a partition's owner, which answers the others | The owner. It keeps a local copy, so it can write a segment again when all its copies are lost, as it does for tables. That costs a fourth copy |
| A graph's form | Hooks inside the load; an import and then an ordinary load of the saved graph | Two loads. The load and the dictionary were being replaced at the same time, and this needs one thing of them: to take given ranges. It also makes the first epoch see exactly what later ones see |
| Records' form | The parser's results; the fields that it sees | Fields. Records that are not cached have no codec |
| Values' form | Ids after their lookup; the records in each spelling | Each spelling. A kernel may read the table with any graph's ids |
| When it counts | A flag beside the layout; the chains themselves | The chains. A backup reads the layout and the checkpoint at slightly different points, and a flag could have disagreed with the manifest |

A table's segments from earlier epochs are rewritten bit by bit after a recovery. The input's are not, unless they have too few copies, since it may be a hundred times as large.

## What it costs

Four one-thread workers on four cores of a busy machine, with TLS and new seeds. Three runs of 05501d78 and of this build in turn, as ranges. This build also had the load as tasks and the new numbering of names, so the times are not those of saving alone.

| Input | To the first acknowledged update, before | After | Saved, one copy | Median update, before and after | From a worker's death to the next acknowledgement |
|---|--:|--:|--:|--:|--:|
| 100M links, 1,496 MB | 6.7 to 7.1 s | 11.2 to 13.3 s | 150 MB | 33 to 48 ms; 32 to 37 | 1.4 to 2.0 s; 1.5 to 1.7 |
| 10M links of URLs, 1,302 MB | 7.8 to 9.7 s | 10.0 to 11.4 s | 28 MB | 30 to 45 ms; 29 to 50 | 1.6 to 2.2 s; 1.2 to 1.4 |
| 20M cached records, 282 MB | 2.8 to 3.9 s | 5.7 to 8.1 s | 69 MB | 36 to 37 ms; 25 to 46 | 0.8 to 0.9 s; 0.7 to 1.0 |
| 1M vectors of 128, 493 MB | 2.5 to 3.4 s | 5.6 to 7.4 s | 489 MB | 34 to 40 ms; 35 to 41 | 0.8 to 1.0 s; 0.9 to 1.1 |

So a job starts 1.1 to 2.4 times later, once, and updates cost what they did. With eight clients, five workers and those vectors, the longest wait after two workers were lost with their disks was 3.9 s.

Six jobs that the two releases began on real processes were upgraded under that load, on gzipped numbers, URLs in Parquet and vectors. Their input was then deleted, two of five workers were lost with their disks, and
a backup was restored on a new cluster. All 7,651 acknowledged updates were there before the backup, and no job saw another input than its release had.

## Jobs that a release began

The old record is set aside, and one load repeats it by `InputRules`. It is checked first, with frozen copies of the records and hashes in the `upgrade` packages: digests if format 8 took any, then the hash of names and
versions, then each split's checksum, then the counts. A graph is read a second time for that alone, so that the check does not depend on how graphs are loaded today. It then gets its old ranges.

Changes leave names that are no vertex's. A saved graph drops those and numbers the rest anew, which would have moved every key of the job's tables. So a conversion saves a name for every number.

`EarlierInputTest` restores 36 backups that the two releases made in their own simulators. The job hashes all that its kernels see, and the history holds the hashes that the release computed.

### What cannot be known

Format 5 recorded one hash of names and times, and checksums only for local files that it read while loading. After a copy:

- Files without checksums cannot be told from changed ones. The job refuses them until their times are put back. No fix exists.
- A renamed file cannot be told from a copied one, and a name can change how a file is parsed. To accept would bring back two fixed wrong answers, and to refuse would strand every copy. The job stops once, and
  `resume` is the user's word. That replaces 126 lines which parsed each file under other suffixes, and so stops some harmless copies that they let pass. It does not ask about plain numbers, vectors or files that the options name.

## What is left

- Cached records are parsed three times at the start: by the original table, to be saved, and from the part. The first could go.
- Each checkpoint's manifest lists the input's segments, of up to 32 MiB each: about 1 MB for a terabyte. That was not measured.
- Only records have been saved on HDFS or S3, or been larger than the workers' heaps. Graphs and vectors have not.
- The load's own record of the saved graph is stored too. A release that changes it needs only the ranges from it.
- When 0.2.0 is released, make backups of it as `verification/simulation/src/test/backups/regenerate` does, so that the parts' encodings are held to.
