# A comma in a later field hid the tabs

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients. A `.csv` with tabs, as Spark names it, was split at the comma of a date, and one with semicolons at a decimal comma.

**Cause.** The usual separator won if most lines had it.

**Fix.** Tabs win if nearly all first lines have two before any comma, or one beside a quote or before a URL. At first any one tab was enough, which misread valid CSV with a tab in its first field; `TsvOutputTest` caught that. So do semicolons if the commas of the first line are all decimal, from its third field on.

**Test.** `AmbiguousTextTest.commaInALaterFieldHidesNoOtherSeparator`, seen to fail without the fix.

**Cost.** CSV whose first fields nearly all hold two unquoted tabs needs `--separator ,`. The check also saw `url|url|title` misread once, where titles had spaces and differing numbers of bars. That was not tried.
