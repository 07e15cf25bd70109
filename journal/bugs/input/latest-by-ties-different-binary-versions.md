# Different binary values compared as equal

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients. With SQL Server's rowversion in `--latest-by`, the older record could win. `--where` had the same fault.

**Cause.** Decoding turned every invalid byte into U+FFFD.

**Fix.** Such a value keeps its bytes, and is compared by them.

**Test.** `LinkRulesTest.bytesThatAreNotUtf8AreComparedAsTheyAre`, seen to fail without the fix.

**Cost.** One more search in each text that a rule reads; not timed. Functions such as `lower` still see U+FFFD.
