# A retry refused sound seeds for the sets that the old file had

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the operator's tools, on 0.4.0. A PageRank failed in its load. Its files were made again, with a third set of seeds. Every retry failed, and blamed the sound file. It was first taken for a wrong answer, which no run showed.

**Cause.** The sets' names are found in the file at admission, and become options. A resumed job that had saved nothing read its files anew, but kept those.

**Fix.** Such a job finds them again, and its columns and the names that it writes are recorded anew if they differ.

**Test.** `RetriesTest.jobThatFailedInItsLoadFindsTheSetsOfItsSeedsAnew`, and the case of this name.

**Cost.** None. **Affected:** no result.
