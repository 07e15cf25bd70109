# A store that came and went cost a batch job its checkpoint

Date: 2027-01-09. Status: open. No fix was tried.

**Found by** the fault check's scenario `store_in_files`, [once](../../checks/d27a8df6.md#runs).

**How it showed.** Every worker was erased while the store was away, and the store then came and went every second. One job of four reported `checkpoint_lost` for a `FileSystemException` in the store, and started again from its input. Its answer was right.

**The cause** was not looked for. The store was probably back by the time the job asked whether the failed read had been an outage.

**The test.** That scenario, in some runs.
