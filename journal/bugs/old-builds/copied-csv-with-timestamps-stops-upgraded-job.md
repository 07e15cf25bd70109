# A copied CSV with timestamps stopped an upgraded job

Date: 2027-01-07. Status: fixed, unless the job accepts the file both as CSV and as text.

**Who found it.** A tester of [the fix that caused it](rename-changes-how-a-serving-jobs-input-is-parsed.md), before it was released.

**How it showed.** A serving job of an earlier build read lines such as `1,2,2026-01-01 10:00:00`. After a copy with new times and the same names, it stopped, and asked for `_same-names`.

**The cause.** The blank in the timestamp also cuts such a line in two, and the check only counted fields. So it thought that the file could have been `*.txt`, although the job would have refused the id `1,2,2026-01-01`.

**The fix.** If another suffix gives other fields, the job's parser is run on them, and its results are dropped. A graph with numeric ids checks their sources. Too many bad records rule that suffix out.

**The tests.** `ServingStateTest.copiedCsvWithTimestampsNeedsNoConfirmation`, and the case of this entry's name. `jobOfTheFirstReleaseNoticesARenameToCsvIfItsParserTakesBoth` shows that a real rename is still noticed.

**The cost.** One more parse of such a split, in a recovery that knows neither names nor times; not measured.

**What is left.** Without a header, a job that takes any text, such as a graph with text ids, could have read that file either way. Its records are the same for a copy and for a rename, so it still asks for `_same-names`. `ServingStateTest.copiedCsvThatTheJobWouldAlsoAcceptAsTextNeedsNoConfirmation` shows that, and is expected to fail.
