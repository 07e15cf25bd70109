# A backup of format 5 was not checked against a new jar

Date: 2027-01-06. Status: fixed.

**Found by** a developer, as what [an earlier fix](restore-accepts-jar-that-does-not-fit.md) left. `restore --jar` accepted a jar that declared its tables in another order, and each then answered with another's data.

**Cause.** Such a backup names tables and aggregates by their indexes, and does not say what its job declared.

**Fix.** The client uploads the backup's own jar as well. The driver that admits the job runs the `declare` of both, and compares them as it does for a later backup.
If the old one fails, what it has declared until then is compared.

**Tests.** `ServingStateTest`: `jarWithTablesInAnotherOrderIsRefusedForABackupOfFormat5` and `backupOfFormat5IsRestoredWithAJarThatAddsATable`.

**Cost.** A second jar is uploaded and run for such a restore, and the request has a new field. Nothing stored changes.

**Affected.** Jobs restored from such a backup with a jar that moved a table or an aggregate. The backup stays as it is, so restore it again with the old order.

## What cannot be fixed

Take two jobs that declare the same two tables in opposite orders, and hold the same data under the same indexes. Their backups differ only in the code of their jars, and a new jar is right for just one of them.
So only running that code can tell. If it fails before it declares the tables, as when a library that it needs has gone, nothing can. Refusing then would strand the data of the very jobs that `--jar` is for, so the new jar is accepted.
No part of the API has been removed since format 5, so a jar that uses only the API does run.



**Later.** Such a jar is now [refused without `--unchecked`](../../decisions/schemas.md#backups-of-010).
