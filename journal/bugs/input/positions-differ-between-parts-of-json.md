# Positions chose other members in each part of JSON

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the clients. With `--columns 1,2`, a part whose first line left out a null, as Spark writes it, was read with other members as source and target.

**Cause.** A file's positions are the order in which its own lines first show the members.

**Fix.** [The files' choices are compared](reordered-header-reverses-links.md), in any format with names, and the job asks for names if they conflict. A job's records follow the same rule.

**Test.** `AmbiguousTextTest.memberThatAPartOfJsonLeavesOutShiftsNoPosition`, seen to fail without the fix, and the case of this name.

**Cost.** None for graphs. For records whose named columns are chosen by position, the driver opens every file before the first load.
