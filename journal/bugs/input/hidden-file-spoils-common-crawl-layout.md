# A hidden file made a list of vertices pass for edges

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of the clients.

**How it showed.** With Hadoop's `.cc-vertices.txt.crc` in the directory of a Common Crawl graph, the list of vertices was read as edges. Under `--ids text` the job exited with 0 (`hidden-file-spoils-common-crawl-layout`). A file `cc-edges.txt.md5` got it refused.

**The cause.** The parts were chosen by their names' ends alone, and only the first list was sampled for names.

**The fix.** Hidden files, checksums and signatures are no parts. Every list is sampled, so any other stray file of such a name gets the directory refused as holding several graphs.

A serving job must get the same input at every recovery. So a new one marks its record of digests, and one without the mark keeps the rules of 705956eb (`FileStore.keepsThirdRules`).

**The test.** `ListingTest.otherFilesAreNoPartOfAGraphWithNamedVertices`, `KeptRulesTest`, and the case `upgrade-keeps-input-of-third-release`.

**The cost.** A serving job of an earlier build takes one more step at each recovery. The stored format stays 7, and 705956eb ignores the mark.
So after going back to that build, a job that began on such a directory with this one fails. It resumes once the stray files are removed, or on this build.
