# One `LC_*` variable that was not installed made Java read names as ASCII

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of the clients.

**How it showed.** With `LANG=C.UTF-8` and an `LC_TIME` that ssh had forwarded, file names, keys and ids beyond ASCII were refused (`one-missing-locale-makes-names-ascii`).

**The cause.** The launcher tested only the locale for characters. Java sets all categories in one call, which fails if any is missing.

**The fix.** If `locale` reports a missing category, the launcher sets `LC_ALL` to the locale for characters, and then tests that as before.

**The test.** The case, which `.ci/run` runs.

**The cost.** The launcher starts one more small process if an `LC_*` variable other than `LC_ALL` is set.
