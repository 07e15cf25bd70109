# With one of three workers cut off, nothing was saved for 35 s

Date: 2027-01-09. Status: fixed.

[An independent check](../../checks/582a8aff.md) saw it in the scenario `copies_through_the_leader`. The manual implies about 23 s. It took 34.7 s again, and 34.8 in the simulator.

**Causes.** The worker must get its copies through the leader.

- It remembered that for only one of the two holders, so a file that began with the other waited 5 s again.
- Meanwhile its suspension ended. The job moved to take it back, threw away the checkpoint that was being copied, and spent 8 s finding the worker out of reach again.

**Fix.** Once the leader has proved to be the only way, that holds for every holder that was silent. A job takes no workers in while a checkpoint's last copies are delayed, since a worker need not be a member to take one.

**Tests.** `ServingAfterCutsTest`. The scenario's longest time without a save is now 23.8 s.

**What remains.** The job tries the worker again after each back-off, and stands still for 8 s each time.
