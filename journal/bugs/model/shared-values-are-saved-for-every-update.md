# Every update waited for all shared values to be saved again

Date: 2027-01-06. Status: fixed.

**Found by** a developer, who saw that, with 60 MB of shared values, an update of a serving job took tens of seconds.

**Cause.** Each step of a loop records all shared values in the program's history, and a serving job takes a step for each batch of calls. The leader wrote them to the metadata store again each time, one page after another, before it answered.

**Fix.** A page that has the same bytes as the one that it replaces is kept (`SavedHistory.begin`). `ServingStateTest.sharedValueThatStaysTheSameIsNotWrittenAgainForEachCall` shows it.
The driver still sends the values to the leader for each step. A loop whose state changes its length moves every byte, so those steps write all pages.

**Cost.** The leader compares the pages; not measured. No format changed, and no earlier result is affected.
