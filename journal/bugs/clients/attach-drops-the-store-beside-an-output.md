# `--attach --store` succeeded without a store if the job also had an output

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of [the first fix](attach-drops-the-store.md). The command exited with 0 and the store got nothing, so the table was lost with the workers. A table that was made with another store passed too.

**Cause.** That fix refused only jobs that had no output and no store.

**Fix.** A running or finished job with any other store, or none, is refused unless `--rerun` is given.

**Test.** The case of this name.
