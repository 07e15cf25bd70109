# A part without the header lost its first link

Date: 2027-01-10. Status: fixed.

**Found** by an independent check of 20e4c8be. With `--header`, each later piece of a cut file lost a link, with exit status 0.

**Cause.** A line passed for a header unless all its fields were numbers or URLs, and headers were compared only by the names of source and target.

**Fix.** Only the ids are tested. The binding records the first file's names, and other names must not be able to be ids.

**Cost.** `Dialect.Shape` has a new field in format 12. Files of text ids with differing unknown headers need `--columns 0,1`.

**Test.** The row of this name in `jobs/src/test/input/binding.rows`, and the case of this name.
