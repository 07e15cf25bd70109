# An owner is the name of some credentials, and keeps a name until it is dropped

Date: 2027-01-10. Status: standing.

**The problem.** Anyone who could submit could cancel the night's job or drop its tables by mistake, and nothing said whose they were or who had done it.

**The aim** is that no mistake of another's stops the night, and that the guard itself never does. It is no security, since a job's code can read the nodes' key. Only the chosen options were built; the catches are reasoned.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What an owner is | The certificate's name | Its serial changes with every renewal, which would lock a scheduler out once a year |
| After a replacement | The owner stays | If it passed to the last writer, one repair by hand would get the next night refused. The price is that a name is handed over only by dropping it |
| A graph | An owner for each column, and the graph's owner may change them all | With one owner, analysts could add no column. Without that exception, one analyst's column would stop the next import |
| Administrators | Need no option, and are logged | Scripts that cancel, restore or clean up would all break |
| What administrators submit | Is theirs | With no owner, no script of 0.3.0 would break. But a night that runs from the cluster's own directory would have no guard |
| What administrators have saved | Passes to whoever replaces it on purpose | At first it stayed theirs. Then two of our own test suites turned out to set a table up by hand and go on with a scheduler, which would have needed the option for ever |
| What administrators restore | Has no owner, or keeps the one that it has | If it were theirs, the scheduler would be refused on the night after a disaster. The backup's owner may not exist on this cluster |
| What earlier releases saved | Has none, and goes to the first who replaces it | If it stayed without, the tables that matter most would never be guarded |
| The name of a job that is done | Anyone may use it | Only its events are lost, and a scheduler's name must not be blocked by a run of another's |
| When a job's writes are checked | At its admission, and again at its commit | The first alone misses two first publishers. The second alone wastes the whole run |
| Where the option travels | Beside the request, for all of them | A field in each of eight requests |
