# A read shows nothing that the store could not give back

Date: 2027-01-10. Status: standing.

**The problem.** While its store was full or away, a serving job answered reads that showed updates which were not acknowledged. It first recorded that it must not go back to the store's copy by itself, but that record could not reach the store either.
If every disk was then lost, a cluster from the store undid what had been read. A new cluster also ignored the record where it had arrived. [An independent check](../measurements/check-of-the-records-in-the-store.md) saw six updates undone.

A cluster that starts from the store sees the same whether the old one died with the store's last write or went on answering. So the old one must not answer. The options were weighed by argument, and only the chosen one was built.

| Option | Why not, or why |
|---|---|
| The new cluster always waits for an operator, or does if updates were under way | Under load that is always, and the store is there to spare the operator |
| Mark a copy as incomplete by deleting a file | That works on a full store, but not on one that is away |
| All reads wait while any update does | The simplest, but under load an outage of the store would stop every read |
| Undo the updates, as when a disk refuses them | Reads of every key would go on. But the checkpoint is recorded before it is copied, so workers would have to keep the one before, through drains and repairs, and each hiccup of the store would cost a recovery |
| **A read waits only if it might show such a change** | Chosen: `UnstoredChanges`. An update of a served table changes one key. Any other call, and any kernel of the program, counts as changing everything |

The keys in doubt are recorded with each checkpoint, up to 256, so a leader that is elected during the outage answers the other reads too. Where the record of a read does reach the store, all reads go on as before, and a new cluster waits for `resume --from-store`.
Nothing changes in a cluster that has no store of its own.

**The cost.** During an outage, reads of a key whose update is waiting wait too, and so do a frontier's queries. Each checkpoint of a serving job writes one more entry, of at most about 2 KB.

**Tables and graphs** had the same gap: after 2 s of an outage, readers saw a drop, a rollback or a publication that the store lacked. `UnstoredNames` now holds back whoever asks what such a name stands for, jobs included, and records the names for the next leader.
Showing the old version meanwhile would have kept those reads going. But a full store is freed by dropping a table before its record fits, so the old version may be gone. It costs one more write to the records for each such change.

**Evidence.** `RecordsInStoreTest`, and `ConfirmedOutlivesTheCluster`, which now demands that what a read saw stays.
