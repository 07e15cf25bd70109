# A joined output gave one page another's value

Date: 2027-01-10. Status: fixed.

**Found** by an independent check of 20e4c8be. After `cat part-*`, `graph load --columns 0,1` read `Apollo 11<TAB>0.3` as Apollo = 11, with exit status 0.

**Cause.** The first line had no tab, so all were split at blanks, and chosen columns allow further fields.

**Fix.** Where blanks give a line too many fields and its tabs give the usual number, it is split at tabs. A link that has both readings is a bad record.

**Cost.** A file of links that mixes spaces and tabs, with more fields than its first lines have, may need `--separator space`.

**Test.** The row of this name in `jobs/src/test/input/binding.rows`, and the case of this name.
