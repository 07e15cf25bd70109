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

## Jobs that a release began

The old record is set aside, and one load repeats it by `InputRules`. It is checked first, with frozen copies of the records and hashes in the `upgrade` packages: digests if format 8 took any, then the hash of names and
versions, then each split's checksum, then the counts. A graph is read a second time for that alone, so that the check does not depend on how graphs are loaded today. It then gets its old ranges.

Changes leave names that are no vertex's. A saved graph drops those and numbers the rest anew, which would have moved every key of the job's tables. So a conversion saves a name for every number.

`EarlierInputTest` restores 35 backups that the two releases made in their own simulators. The job hashes all that its kernels see, and the history holds the hashes that the release computed.

### What cannot be known

Format 5 recorded one hash of names and times, and checksums only for local files that it read while loading. After a copy:

- Files without checksums cannot be told from changed ones. The job refuses them until their times are put back. No fix exists.
- A renamed file cannot be told from a copied one, and a name can change how a file is parsed. To accept would bring back two fixed wrong answers, and to refuse would strand every copy. The job stops once, and
  `resume` is the user's word. That replaces 126 lines which parsed each file under other suffixes, and so stops some harmless copies that they let pass. It does not ask about plain numbers, vectors or files that the options name.
