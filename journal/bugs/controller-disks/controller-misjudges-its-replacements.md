# A controller with a bad disk misjudged who could replace it

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. There were two ways to be left without a working leader:

- On an outside ZooKeeper, a [full controller](full-controller-leads-on-outside-zookeeper.md) gave way to one that could not reach ZooKeeper.
- A controller whose disk hung after its election, and before it began, did not resign if the others had just started.

**Cause.** Controllers' heartbeats did not say whether the sender reached its ensemble. And a new controller sent none until it had caught up with a leader.

**Fix.** A heartbeat says whether its sender votes, and only those that do count as replacements. A controller sends heartbeats as soon as it votes. It is still listed only once it has caught up.

**Test.** `JobFateTest`: `controllerThatCannotReachTheEnsembleIsNoReplacement` and `controllersKnowOfReplacementsBeforeAnyHasLed`.

**Cost.** Two more fields in those heartbeats. **Affected:** no results or stored data.
