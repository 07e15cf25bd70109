# An id of a saved graph failed the job at its output

Date: 2027-01-09. Status: fixed.

**Found by** a review of 0.2.0. An id that the output cannot hold, such as one with a tab for TSV, failed a job after its last round if the graph had been saved by 0.1.0. Reading the code showed the same for any saved or kept graph with `--changes` or `--removed`.

**Cause.** The check relied on what `import` had recorded. 0.1.0 recorded nothing, which looks like a graph without such ids. With changes the record was ignored, since they may drop the id.

**Fix.** In those cases the last step of a job's first load checks the name of every vertex that the graph really has.

**Test.** `UnwritableIdsTest`. Both of its tests failed without the fix.

**Cost.** A job that writes the text ids of a saved graph to files spells them once more. **Affected:** no result.
