# Rival clusters on a mount that caches did not mix their files

Date: 2027-01-09. Status: standing.

A review of 0.2.0 doubted that two clusters keep one output apart on NFS with caching. The kernel at hand has no NFS, so each of two clusters got its own `bindfs` mount of one directory, with `attr_timeout=30,entry_timeout=30,negative_timeout=30`.
Their jobs wrote different values in different numbers of parts. After each pair, the directory itself was checked: one job's values, all of them, `_SUCCESS`, and an author that had reported success.

| Pairs | How | Result |
|---|---|---|
| 86 | With `--overwrite`: together, up to 1 s apart, or in turn | Every output was whole |
| 13 | The first cluster was paused once it had staged a part, its marker or its plan, until the second job had ended | Every output was whole. A job that had been overtaken failed |

Such a mount caches attributes, names and absences as NFS does, but no listings. NFS checks a listing with its server whenever a directory is opened, unless it is mounted with `nocto`.
`Claims` needs a listing to show what was made before it, so the manual keeps its advice on mount options.
