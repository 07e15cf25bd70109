# Stricter readers stranded the serving jobs of an earlier release

Date: 2027-01-06. Status: fixed.

**Found** by a tester of the fixes to input, in `upgrade-strands-serving-job-on-stricter-input`. Those fixes brought it; no release had it.

**Cause.** A serving job parses its input again at every recovery, by the rules of the running release. Input that was now refused, or gave other ids, put its acknowledged updates out of reach.

**Fix.** A serving job that has loaded its input and has no `Origin` began in 0.1.0. It keeps that release's rules for listing and parsing (`FileStore.keepsFirstRules`), and its `Origin` records so, also in backups.

**Test.** Two tests in `TabsTest` show the rules. That a job of 0.1.0 gets them was checked with the case.

**Cost.** One more field of `Origin` in stored format 6, and one more step in each recovery of such a job. The readers keep two sets of rules.

**Affected.** Such a job goes on reading its input with the mistakes of 0.1.0, which its saved state was built on. Its paths took [another fix](upgrade-strands-serving-job-on-path.md).
