# Which version of a table a job reads

Date: 2027-01-09. Status: standing for the pin. Its last two parts are replaced by [stated order](stated-order.md).

## The problem

[The first design](link-rules-and-lake-tables.md#tables) recorded nothing about a table but the listing of its directory, and every epoch inferred the snapshot from that.
That was a wrong guess twice over: a listing is not atomic, and commits delete old files of metadata. Only the chosen options were built, so the others have no numbers.

## The pin

The driver first fixes the version, then lists the table again, and records both. For Delta the pin is a number. For Iceberg it is the whole metadata.

| Not chosen | Why |
|---|---|
| Ask the store about files that the listing lacks | Their versions would not be recorded, and the listing of the log can have gaps too |
| List the log before the data | Iceberg's manifests lie in the directory of the log itself |
| Record only Iceberg's snapshot id | The schema and the name mapping change without a snapshot, and a recovery would have to find the latest metadata again |

## A directory without its catalog

A commit is a file of metadata, and then a swap in the catalog that leaves nothing in the directory. A healthy table, and one whose writer is between those steps or died there, have the same bytes.
So any rule that reads the first rightly reads the second wrongly, and any rule that refuses the second refuses the first.

| Rule | A healthy table | An unaccepted commit |
|---|---|---|
| Refuse every such directory | Refused, though directories are promised | Refused |
| Read the last commit that has a successor | Always one commit behind, silently | Right |
| Refuse or wait while the last commit is young | A streamed table is never read | Still wrong if the writer died |
| **Read the highest, unless a file speaks against it** | Right | One more whole commit, which its writer meant to make |

What can speak against it: a whole rival with its number; a missing list of manifests, which a writer deletes once it knows that it has failed; another line of commits that is newer, or has another table's id; Nessie's mark.
A withdrawn commit loses to a rival. Alone, it is refused and not passed over, since a copy of the table that lacks a file looks the same. The last gap closes only by asking the catalog.

## Two logs in one directory

Times do not tell which is live, since a mirror is written after its source even when it lags. Properties such as UniForm's can outlast a move. Always refusing would refuse every mirrored table.
So the histories decide: the live log once had exactly the files that the other has now. If both or neither had, the directory is refused.
That errs if the live table was cut back to exactly an older state of the other, and has since expired the version at which they parted.
