# Links between UUIDs were refused on some nights

Date: 2027-01-10. Status: fixed.

**Found** by an independent check of 20e4c8be. One CSV file in seven "may be a header", since both its first ids began with a letter.

**Cause.** A plain word was told by its first character.

**Fix.** An id with several digits is no name if one below it is as long, or differs only in its number.

**Cost.** None.

**Test.** The row of this name in `jobs/src/test/input/binding.rows`, and the case of this name.
