# `graph load` dropped a page's two records

Date: 2027-01-10. Status: fixed.

Found by an independent check of 20e4c8be, in the case `graph-load-drops-an-id-with-two-records`. On a normalized graph, a page with two records in other spellings got the default, and a note said that its id was not in the graph.
Every other spelling gave way to the normal one, even if there was none.

A vertex now counts the records that gave way, and is refused if no other is left. Those that give way rightly have a note of their own. It takes no further pass. `KeptGraphsTest.pageWithTwoRecordsAndNoneInItsNormalSpellingIsRefused` shows it.
