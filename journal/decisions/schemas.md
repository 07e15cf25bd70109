# A restored job keeps the saved order of its fields

Date: 2027-01-08. Status: in use.

## The problem

`restore --jar` with two fields of a record in the other order exited with 0, and 3 fetches read as 1,800,000,000. The manual said that codecs cannot be checked, but Tessera builds those of records itself.

## Options

| Option | Why not, or why |
|---|---|
| Save a hash, and refuse any change | Safe, but refuses an ordinary refactoring, and a new enum constant |
| Rewrite the values at the restore, as Flink does | Could also add fields. But checkpoints are chains, so all must be rewritten at once; keys would get other hashes and move; and the history's fingerprints would change |
| **Build the new jar's codecs in the saved order** | Chosen. No byte changes, so keys, fingerprints and chains stay valid. Reading a record costs one more array lookup for each field |

A job's schemas are recorded when it is admitted, and go into its backups. The state of a loop has a codec that is not declared, so its schema is in the history.

A rename is refused. One could pair the one name that has gone with the one that has come, but dropping `fetches` and adding `errors` looks the same. `--unchecked` is the user's word for that; it is off because a wrong word swaps values silently.

## Backups of 0.1.0

They have no schemas, so the driver runs the `declare` of the backup's own jar. If that failed, the new jar used to be compared with what had been declared so far, and otherwise accepted, which could swap tables.
It is now refused without `--unchecked`, and the protocol that carried partial results across a driver's exit is gone. Nothing else can tell: two jobs that declare the same tables in opposite orders have backups that differ only in their code.
No jar's `declare` shows the codec of a loop's state, so a backup that holds one is refused too. Restoring it with its own jar, and backing that job up, records the schema.

## The version of a followed table

A job that refreshes when `version()` grows served old data after a restore on a new cluster, whose versions start at 1. The first idea was to raise that cluster's counter. It does not help a table that is there already, whose files are known by their version.
Instead the job sees the cluster's version plus an offset, which a restore sets to the greatest version that the job may have seen. A backup of 0.1.0 does not say, and gets 10^9. A restored table also keeps at least the version that it had.

## What is left

A field cannot be added to a saved record. A codec written by hand cannot be checked, so it [needs `--unchecked`](../bugs/model/restore-jar-with-other-codec-swaps-values.md). The functions given to `as` are trusted, like any other code that gives a saved number its meaning.
