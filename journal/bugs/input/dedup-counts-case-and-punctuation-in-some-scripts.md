# dedup counted case and punctuation in some scripts

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24, as `dedup-counts-case-and-punctuation-in-some-scripts`. Greek texts that differ only in case, and Japanese, Burmese or Khmer ones that differ only in punctuation, were not grouped.

**Cause.** Letters were put in lower case, which is no folding. Every character of some blocks was a word.

**Fix.** Letters go through the JDK's full upper case and back, which also joins ß with ss and the Turkish forms of i. Only letters, digits, marks and ideographs are words.

**Test.** `DedupTest.caseAndPunctuationCountInNoScript`. It failed without the fix.

**Cost.** None.
