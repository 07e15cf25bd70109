# A job read a later version of a required table

Date: 2027-01-06. Status: fixed.

A tester of the core found it: `required-version-changes-during-first-load`. If a table was replaced while a job waited for workers or loaded its other input, the job read the new version, and exited with 0. If it was dropped, the job failed.

**Cause.** The version was pinned only when the load came to that table, and the pin moved with every recovery until the whole load was recorded.

**Fix.** The write that records a job pins each of its `REQUIRED` and `OPTIONAL` tables, and such a pin never moves. A required table that does not exist by then is pinned when the job first finds it, so that a job which failed for want of it can be resumed.

**Test.** `PublishedTablesTest.jobReadsTheVersionThatWasLatestWhenItWasAccepted`.

**Cost.** A waiting job keeps its version's files. The message `Admitted` changed; nothing stored did.

**Earlier results.** A job whose table was replaced between its submission and its `loaded` event may have read the later version. That event gives `table_version`. No versions were mixed.
