# Times named start and end were read as the link

Date: 2027-01-10. Status: fixed.

**Found** by an independent check of 20e4c8be. `node1,node2,start,end` ranked the times, with exit status 0.

**Cause.** Those two names chose the columns, whatever the others were called.

**Fix.** They are refused after two columns that could hold ids. So are they, and `from` and `to`, beside a pair of names of ids.

**Cost.** Such a file whose ids are in `start` and `end` needs `--columns`.

**Test.** The row of this name in `jobs/src/test/input/columns.rows`, and the case of this name.
