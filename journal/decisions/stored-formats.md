# Stored records grow, and old formats are converted once

Date: 2027-01-08. Status: in use.

## The problem

`Wire` encodes by position, so a stored record could not gain a field. Fixes put their facts into other fields instead: a job's origin was a fake input table, a table's columns a fake file, and the most room that a job had an assignment without partitions.
The code guessed from the shape of the data which build had written it. Every build called itself 0.1.0, and the only fixture came from neither released build.

## Options

| Option | Why not, or why |
|---|---|
| Tag every field, as Protocol Buffers do | Old bytes have no tags, so the reader must be told the format. Entries of several formats lie side by side, and records lie inside `byte[]` of others, where no format is at hand |
| Start each record with its number of fields | The same, and it adds a byte to every record of every message |
| Let missing fields at the end of the bytes default | Only the outermost record could grow. `JobSpec` lies inside two others |
| Freeze each old record, and convert it | Needed for real changes, but too heavy for one more field when several people add them |
| **Mark only records that have grown** | Chosen. No varint is ever spelt `80 00`, so that and a format number cannot begin an old value. Such a record costs three bytes, and others nothing |

A first sketch gave the mark a count of fields. That fails when a record's first field grows in one format and the record itself in a later one: the outer reader takes the inner mark for its own. With a format number it can tell. `SinceTest` has that case.

`StoredFormatsTest` had one golden file for each format, which every change would have rewritten. It now has one for each released type, and compares the type as that format saw it. Adding a field changes no file.

## The conversion

The first write of a new leader raises the store's format, before it knows whether it may use the store. So that write also adds the entry `unconverted`, and `StoreUpgrade` deletes that last. Each job is one write, and may be repeated.

**An unfinished batch job starts again from its input.** Keeping its checkpoint would freeze the parsers, the numbering and the records of a load. It costs one run, once.

**A commit that was recorded is finished,** and is not computed again: its table may be published already, and its input may be the output that it has begun to replace. Refusing to upgrade while one is pending was considered, but that would stop every serving job for one failed batch job.

## What cannot be fixed

- Format 5 recorded no checksums of staged parts. If its commit stopped with some parts moved, nothing can tell those from old parts of the same length that somebody has copied back. The job keeps its files and asks for the user's word. If the job is forgotten first, the output stays without `_SUCCESS`, and the job has to be run again. Finishing it blindly is the one way to a mixed output.
- A job that a build before 05501d78 restored with another partitioner, and that took updates since, has some keys twice, in two partitions. Whether a `put` or a removal came before or after the restore is not saved, and the merge of two halves need not be what the clients were told. It fails and keeps its files. The old build can read the updates out of a backup from before the upgrade.

## What is left

The last step of a release freezes format 9, by copying the files that `StoredFormatsTest` writes. A type that is stored only inside a `byte[]` is guarded only if somebody has given it a file.
