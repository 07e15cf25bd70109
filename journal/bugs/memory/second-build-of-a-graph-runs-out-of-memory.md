# The second build of a graph runs out of memory

Date: 2027-01-10. Status: open.

**Found by** an independent check of the core, on 0.4.0. 370,000 vertices with a table of 32 doubles pass the check of memory on a heap of 400 MiB, and work through any number of rounds. Building the same graph again fails the job.

**Cause,** by reading. The old runner keeps the old graph and its tables until the new ones are attached, and the new tables allocate both of their arrays at once. The load also takes its share of the heap as if the old ones were gone.

**Fix.** None tried. The tables on a graph's keys start empty anyway, so they could be released when its build begins.

**Test.** The case of this name, which is expected to fail. **Affected:** no result.
