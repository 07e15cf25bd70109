# One odd id stopped a removal

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the fixes to inputs. On a normalized graph, `dns:a.example` in `--removed` failed the job.

**Cause.** A listed id was read as a source of links, which must be a URL.

**Fix.** An id that is only looked up keeps its spelling if it has no normal form, and so matches nothing.

**Test.** `KeptGraphsTest.removedIdThatIsNoUrlMatchesNothingInANormalizedGraph`, seen to fail without the fix.

**Cost.** None.
