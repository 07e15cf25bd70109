# Lists and changes missed the pages of a normalized graph

Date: 2027-01-09. Status: fixed.

**Found** in an earlier trial, and confirmed by a test. After `import --normalize`, `--removed` with `HTTP://A.example` removed nothing, and adding `--normalize` was refused unless there were changes. Seeds, `--source` and `graph load` missed such pages too, and changes added a second spelling of them.

**Cause.** The option belonged to one job, and the graph did not record it.

**Fix.** The saved names record it, and later loads and lookups apply it ([the decision](../../decisions/normalized-graphs.md)). Accepting the option on other graphs [was undone](normalize-on-a-raw-graph-removes-another-page.md).

**Test.** `KeptGraphsTest`: `normalizedGraphTakesAnySpellingOfItsPages` and `loadedValueGoesToThePageOfAnySpellingAndTheNormalOneWins`, seen to fail without the fix.

**Cost.** Changes to such a graph can no longer add ids that are not URLs. Release 0.2.0 cannot read it. `graph load` takes one more pass over the vertices.
