# `leiden`, `walks` and formulas depended on pages that were gone

Date: 2027-01-10. Status: fixed.

Found by an independent check of 20e4c8be, in the case `leiden-and-walks-depend-on-pages-that-are-gone`. With text ids, one removed page changed 428 of 600 communities' lines and every walk. Both jobs drew from a vertex's number, and dropped pages leave gaps among those.
A formula that read a column of text ids got those numbers too.

The jobs now [draw from the id's hash](../../decisions/draws-from-ids.md), and a formula reads a text id as its position in the kept graph. A walker takes 24 bytes for 16.
With text ids Leiden takes one more pass a level, and one more read in each round of joining. `GraphHistoriesTest` compares every graph job after random changes and conditions with a run on files.
