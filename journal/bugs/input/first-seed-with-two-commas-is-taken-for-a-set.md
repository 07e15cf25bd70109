# A first seed with two commas was taken for a set

Date: 2027-01-10. Status: fixed.

**Found** by an independent check of 20e4c8be. A list of URLs was refused with "expected 3 fields". `New York<TAB>2` was read as the set New.

**Cause.** The list is first tried as sets, and any sign that fitted its first line was taken.

**Fix.** A sign must fit most lines, a URL names no set, and spaces before the only tab belong to the id.

**Cost.** Sets that are written as `news page<TAB>1` need a tab after the set too.

**Test.** The row of this name in `jobs/src/test/input/binding.rows`, and the case of this name.
