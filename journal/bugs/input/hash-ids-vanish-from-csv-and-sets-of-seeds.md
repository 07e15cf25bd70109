# Lines that start with # vanished from CSV and sets of seeds

Date: 2027-01-09. Status: fixed.

**Found by** a search for more cases of [a like bug](records-with-hash-ids-vanish-without-a-note.md). `#1041;text` in a file not named `*.csv`, and the set in `#tag 2 1`, were skipped without a word.

**Cause.** `CsvReader` took a comment for an empty line without asking the sink. Sets of seeds were exempt from the check, and the search for their header skipped leading comments.

**Fix.** Unless `--comment` is given, such CSV follows the rules of text: a job's record is refused, a single seed or a value is read, and an edge gets a note. A comment that is also a set, an id and a weight is refused, unless single seeds follow it.

**Test.** In `ExportedFilesTest`: `commentThatIsAlsoARecordOfCsvNeedsAnOption`, `edgesAndSeedsHaveTheSameCommentsWithAnySeparator` and `commentThatIsAlsoASeedOfASetIsRefused`.

**Cost.** A seed of a set that is commented out needs a space after its `#`. The start of a file of single seeds is read once more at submission.
