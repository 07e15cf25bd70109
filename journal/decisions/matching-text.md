# Four places still match the text of a message

Date: 2027-01-09. Status: standing.

A job's fate is decided by types, never by text. These four still look at text, each of a message that the same build writes. A reading of each found no input that makes it misbehave, so they stay.
Replacing the first two would take new fields in replies.

| Where | Decides | If the text were reworded |
|---|---|---|
| `ApiException` | 404 or 400, by how a refusal begins | `HttpApiIT` would fail, for jobs and tables |
| `Admitting` | Whether to go on waiting for a mount, by how a job's detail begins | The case `run-gives-up-while-leader-waits-for-mount` would fail |
| `PlanCommand` | Whether to declare the job again with a made-up `--output` | `plan` would ask for `--output` |
| `TextFormat` | Whether to advise skipping bad records. The job fails either way | Nothing would change, since both sides use one constant |
