# Normalizing a list removed another page

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the fixes to inputs. On a graph that keeps spellings apart, `--removed` with `--normalize` took the links of `http://b.example/` for `http://b.example`.

**Cause.** An earlier fix accepted the option on any graph, for the sake of those that 0.2.0 normalized.

**Fix.** It is refused again, unless the graph records that it is normal.

**Test.** `KeptGraphsTest.removedPagesOfAnotherGraphAreNotNormalized`. Only the case was seen to fail without the fix.

**Cost.** A graph of 0.2.0 must be imported again before removals alone can be normalized. With `--changes`, the option still applies to `--removed` on any graph, as documented.
