# A Parquet file that was cut to `PAR1` was read as text

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of the clients.

**How it showed.** A writer that dies before its first row group leaves those four bytes. They cost one bad record, or were counted as a word, and the job exited with 0 (`parquet-cut-to-its-magic-is-read-as-text`).

**The cause.** Parquet was known by the control character after `PAR1`, and without that the file passed for text.

**The fix.** A file named `*.parquet` that holds only `PAR1` or a start of it is refused as damaged. So is one that holds exactly `PAR1` under any name but `*.txt`, `*.csv` and `*.tsv`, since Hive's files have no suffix. Serving jobs of earlier builds [keep their rules](hidden-file-spoils-common-crawl-layout.md).

**The test.** `CompressedInputTest.parquetThatIsCutToItsMagicNumberIsDamaged`, and `KeptRulesTest`.

**The cost.** None. A file without the suffix that is cut to fewer than four bytes cannot be told from text.
