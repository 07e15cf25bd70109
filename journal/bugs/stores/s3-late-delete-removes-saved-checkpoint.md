# A late delete could remove a saved checkpoint file

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it: `s3-late-delete-removes-saved-checkpoint`. A write to `--checkpoints` failed, its file was deleted, and the write was repeated. The store carried out that delete, which had timed out, after the checkpoint was recorded.

**Cause.** Every attempt used the same name.

**Fix.** In shared storage each attempt has its own name: the writer's number grows by the number of workers. Workers' disks work in order, and keep the name.

**Test.** `CopiesTest.deleteThatAStoreCarriesOutLateRemovesNothingThatWasSaved`.

**Cost.** None. Earlier builds read the new names too.

**Earlier data.** A job that this struck fails at its next recovery and names the missing file. It gave no wrong answer.
