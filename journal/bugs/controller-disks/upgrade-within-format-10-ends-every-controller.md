# Every leader exited on the records of an earlier build of format 10

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of [the fix that caused it](two-lost-machines-need-an-operator.md), on a cluster that 25a9d41d had run. No release was affected.

**Cause.** `KnownDisks` gained each worker's place without `@Since`, so the earlier entry could not be decoded.

**Fix.** The field is marked. **Test.** `KnownDisksTest`, which was seen to fail without that. **Cost.** None.
