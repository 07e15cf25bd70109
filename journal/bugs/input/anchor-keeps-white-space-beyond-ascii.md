# Anchors kept white space beyond ASCII

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the bundled jobs. Four no-break spaces beat a real text as the longest.

**Cause.** The pattern for white space knew only ASCII.

**Fix.** It uses Unicode's classes.

**Test.** `InlinksTest.whiteSpaceOfAnyScriptBecomesSingleSpaces`, seen to fail without the fix.

**Cost.** None.
