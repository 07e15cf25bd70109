# The reports of a load's splits outgrew a message

Date: 2027-01-06. Status: fixed.

**Found** by a developer, by reading the code. By estimate, a million files failed any load. So did a few thousand splits that each had 20 bad records, whatever `--max-bad-records` allowed.

**Cause.** All splits' reports came back in one message of at most 48 MiB. Each had its own examples of bad records, and a graph's had them twice, though only the first 20 of the input are shown.

**Fix.** Workers drop the examples that cannot be shown as they combine their reports. A report ends after 16 MiB and says where, and the driver asks for the rest in further steps (`CONTINUE_REPORT`).

**Test.** `ScanTest.longReportsComeInSeveralMessages` and `LimitsTest.theReportsOfAllSplitsMayBeLargerThanAMessage`.

**Cost.** A new kind of step, and one more barrier for each 16 MiB. Not measured. The driver still holds every split, so very many files need a larger `TESSERA_DRIVER_HEAP`; 550,000 were loaded with the default.

**Affected.** No results: the job failed.
