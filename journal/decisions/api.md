# The shape of the API

Date: 2027-01-04. Status: standing.

**The problem.** A job's author should write plain Java and nothing about recovery, bundled jobs may use
nothing that a user cannot, and nothing may need Java serialisation.

**Code does not travel.** Every node calls `declare` with the same options and gets the same tables and
kernels, so a round is an index and an encoded argument. Shipping lambdas was rejected: it needs
serialisation, and a captured field silently becomes state that no checkpoint holds.

**Handles are values, and a kernel acts through its partition.** The starting sketch had
`stranded.update(rank)`, which needs a thread-local to find the running partition, on the hottest path of
a job. `partition.of(table)` costs one more word, makes the lookup happen once, and makes it impossible to
update a table from the program by mistake.

**Recovery of the program.** Options, weighed and not built except for the last:

| Option | Catch |
|---|---|
| The author registers variables to be saved, as Piccolo did | Forgetting one gives a wrong answer only after a fault. Giraph had four such bugs in its own code |
| The program is a state machine, `next(state)` | No loops or conditions; k-means with its initialisation becomes a page of enums |
| Save the thread's stack | Needs serialisation of arbitrary frames |
| **Replay it against what it observed** | It must be deterministic, and history grows |

Each replayed call is checked against a fingerprint of its kernel, argument and shared values, so a
program that is not deterministic fails with a message instead of going on wrongly. History is bounded by
`Controller.loop`, whose explicit state stands in for all its finished steps.

**Removals apply before a round's updates.** Any rule that depends on arrival order would break identical
results. Of the two that do not, "removal wins" loses updates silently. "Removal first" loses none, and
makes remove-and-update a replacement, so the API needs no `put`.

**Rounds and passes.** Events number a job's own rounds, and a user who asks for 30 iterations expects to
see 30. Setting up and writing output are therefore passes: the same thing, not numbered.

**One mechanism for outside clients.** `table get`, `table update` and the frontier are all a `Service`: a
kernel that is handed the requests for its partition. The engine holds replies until their round is saved
and knows nothing else about them; what makes a retry count once is an ordinary table.
