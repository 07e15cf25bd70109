# A graph remembers that it was normalized

Date: 2027-01-09. Status: standing.

## The problem

`--normalize` applied only to the job that had it, so [later jobs on its graph missed pages](../bugs/input/removed-is-not-normalized-on-a-kept-graph.md).

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Only accept the option on a saved graph | A script that forgets it still removes nothing |
| Try the normal form of any id that is no page | On a graph that keeps spellings apart, that removes another page |
| Find out at the import whether all names are normal | One odd name would change what a list means |
| Remember it for lists, but not for changes | One night of changes would end it |
| Record it in a file beside the manifest | Kept graphs and serving jobs would each need their own copy |
| **Record it with the saved names, and apply it to all that is read** | Chosen. Saved, kept and served graphs share that record |

The mark is one byte after a part's names, so graphs without it keep their bytes. The driver sends it with the scan's command and the dictionary's layout, and no worker looks for it. Another value of that byte marks [a graph of hosts](../bugs/input/graph-of-hosts-takes-pages.md).

`graph load` refuses two records for one vertex. With normalizing, a file with `a/` and `a/#top` would have failed, where the second was once left out. So among rivals only the graph's own spelling counts.
