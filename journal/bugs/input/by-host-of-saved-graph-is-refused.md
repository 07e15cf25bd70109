# `--by host` on a saved graph counted tables for every page

Date: 2027-01-06. Status: fixed.

Found by the independent review of 13fc7636, in the case `by-host-of-saved-graph-is-refused`: a job on 100 hosts was refused, though it ran
from the original files.

**Cause.** The graph of pages, which is loaded only to be grouped, was given the job's tables and reservation.

**Fix.** It is given neither.

**Test.** `LimitsTest.theHostsOfASavedGraphMustFitAndNotItsPages`.

**Cost.** None.

**Earlier results affected.** None: the job failed, and wrote nothing.
