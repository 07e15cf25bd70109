# A store that was put back under a running cluster

Date: 2027-01-10. Status: fixed, before any release.

**Found by** [an independent check](../../measurements/check-of-the-records-in-the-store.md).

| The store went back | What happened | Cause | Now |
|---|---|---|---|
| By 2 s | Updates were acknowledged, but `--from-store` was refused: "file number 28 of the records is missing" | The leader watched only the owner, and appended behind the gap for up to 255 files or an hour | It counts the files of its log every 10 s, and begins another if one is missing |
| To before `--from-store` | The new cluster halted for good, with its updates on its workers | It took the former owner for its successor | It waits for `tessera accept-records` |

The second could have gone on by itself, since its generation is the higher. But a third cluster may have been started from the older store, and its updates would then be lost.
A check of the log at each update would cost a request, and the files that the update builds on would still be missing for up to a minute.

The tests are `recordsThatAreLostFromTheEndOfTheLogAreWrittenAgain` and `heirWaitsForAnOperatorIfItsStoreGoesBackToTheFormerOwner`, in `RecordsInStoreTest`.
