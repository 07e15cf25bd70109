# `URL` replaced `url` in a line of JSON

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the connectors. The last of the two was read.

**Cause.** The parser matched members in any case, and let each match overwrite the one before.

**Fix.** Before it takes a member in another case, the parser looks through the object for the exact name. Two names that the first lines show together are two columns. An inner member with a dot in its own name, which was read as null, is found too.

**Test.** `ColumnBindingTest.memberWithTheExactNameWins` and `nameOfAnInnerMemberMayHaveADot`, seen to fail without the fix.

**Cost.** An object is parsed twice if a column is named in another case than the file has.
