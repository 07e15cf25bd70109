# A repeated completion undid a later one

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `frontier-repeat-undoes-later-completion`. A completion that was sent again replaced the date and metadata of a later one, so a URL that was due again was never fetched.

**Cause.** A recognised repeat was ignored only if it could free the URL. One that postponed or finished the URL was applied again.

**Fix.** A recognised repeat with an `ID` of its own changes nothing. Without an `ID`, a crawler may mean the same words twice, so the old rule stays there.

**Test.** `RepeatedCompletionTest.repeatWithItsOwnIdDoesNotUndoALaterCompletion`. **Cost:** none.

**Affected.** In a frontier whose crawlers repeated completions, a URL may have the date and metadata of an earlier fetch.
