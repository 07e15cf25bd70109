# `--redirects` under a header such as `New Address,Old Address` lead backwards

Date: 2027-01-09. Status: open.

**Found by** an independent check of the fixes after 83fa6cce.

**Cause,** by reading. `EdgeColumnNames.NEW_BEFORE_OLD` misses capitals and spaces.

**No fix was tried,** for lack of time.

**Test.** The case of this name is expected to fail.
