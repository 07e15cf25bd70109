# A version that a rollback made live was deleted under its readers

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** Once the table no longer kept that version, an `OPTIONAL` reader read no rows and exited with 0, and a `REQUIRED` one failed.

**Cause.** Jobs pinned the number that the promotion gave, and the catalog asked for the first number. A pinned version that was gone read as no table.

**Fix.** A pin holds a version by any of its numbers. A pinned version that is gone is an error.

**Test.** `PinnedVersionsTest`, seen to fail without the fix.

**Cost.** None. A job whose version 0.2.0 has deleted fails, and says so.
