# The store dropped a column before it had the next

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** One column was in the store and another on its way. A job replaced the first, and its stored version was deleted. After the loss of all workers, no version of it was left.

**Cause.** Replaced pieces were kept only if the store had every piece of the graph.

**Fix.** The newest stored version is kept for each piece.

**Test.** The case `store-drops-a-column-before-it-has-the-next` held with the fix. There is no JUnit test, since it would need a column that is confirmed before the store has it.

**Cost.** None.
