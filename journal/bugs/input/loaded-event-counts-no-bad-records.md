# The event `loaded` counted no bad records if ids were numbers

Date: 2027-01-06. Status: fixed.

**Found by** the independent check of the promises, in the fault scenarios `loading_text` and `loading_numbers`, and as `loaded-event-counts-no-bad-records`. A graph job or `import` on numeric ids reported `"bad_records":0`, though it had skipped some.

**Cause.** To make reports smaller, fc4e7956 took the bad records out of each split's summary. The event's count still came from those summaries.

**Fix.** It comes from the scan, as for text ids.

**Test.** `ServingStateTest.loadedEventCountsTheBadRecordsOfAGraph`.

**Cost.** None.

**Affected.** That count in the events of a984cfef. Results, the printed note and the limit were right. A job that a984cfef loaded keeps the count that it recorded.
