# An old jar that exited late let tables swap their data

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of [the fix that caused it](old-jar-that-throws-an-error-strands-backup.md), before it was released.

**How it showed.** The jar of a format 5 backup declared its tables, and then called `System.exit`. `restore --jar` accepted a jar with those tables in another order, and each answered with another's data.

**The cause.** What the old jar had declared ended with its driver, and the next driver skipped the comparison.

**The fix.** The driver compares after each declaration. It tells the leader of a difference, and waits for the answer, before the old jar goes on. So `Runtime.halt` cannot hide one either.
Inputs and shared values that were declared before an old jar failed had not been compared at all. They are now.
`Runtime.halt(1)` looks like a crash of the JVM, so it made every restore fail. An old jar now counts as one that no longer runs once it has crashed as often as would fail a job.

**The tests.** The two in `ServingStateTest` that begin with `jarIsComparedWith`, and the case of this entry's name.

**The cost.** One more message between a driver and the leader, for a jar that is refused.

**What is left.** Tables that the old jar no longer gets to declare [cannot be compared](old-backup-is-not-checked-against-a-new-jar.md#what-cannot-be-fixed).
