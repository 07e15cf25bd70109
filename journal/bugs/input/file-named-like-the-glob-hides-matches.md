# A file with a glob's own name hid all that the glob matched

Date: 2027-01-06. Status: fixed.

**Who found it.** A tester of the clients and connectors.

**How it showed.** With a stray file named `*.txt`, `--input 'logs/*.txt'` read only that file, and exited with 0 (`file-named-like-the-glob-hides-matches`). A shell makes such a file when a glob matches nothing.

**The cause.** A path that exists as it is written is not taken for a glob, so that names such as `run[1]` can be read.

**The fix.** If a part of such a path has a `*` or `?` and matches another name, the job is refused, with advice. That goes for directories as well.
The first fix asked that the part match itself too, and a tester of it showed that this missed `part-[0-9]*` (`stray-name-with-class-hides-matches`).

**The test.** `ListingTest.globThatIsAlsoANameIsRefusedIfItMatchesOthers`.

**The cost.** One more listing for each existing name with `*` or `?` in it. **Earlier results** lack input if there was such a file.
