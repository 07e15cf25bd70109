# Typed faults, and one function for a job's fate

Date: 2027-01-08. Status: standing.

## The problem

Only a failure's kind, message and stack reached the leader. `Symptom` recovered the cause with six regular expressions, and four other classes matched messages too. Rewording an error could turn an outage into a failed job,
and [the text of a bad record](../bugs/input/bad-record-is-taken-for-a-missing-file.md) once did the opposite. The answer then went through nine counters in `Retries`, which its questions changed as they were asked, and through flags in `Room` and `JobHealth`.
`JobRun` had 873 lines, and no test could reach a rule without a whole cluster.

## The design

- **`Fault`** is sealed, and travels with each `Failure`. Code that knows what failed tags its exception. An untagged one has the fault of its type.
- **`Attempt`** holds the facts about one epoch that ended, and no message. `Attempts` keeps those since the last progress.
- **`Fate.decide(attempts, patience)`** is pure. It says whether the job goes on, after what pause, with what remedy, and whom the failure counts against. Transcripts in `engine/core/src/test/resources/fate` test it.
- **`Patience`** is the only difference between a serving job, a batch job, and one that has yet to load.
- `JobHealth` keeps the one table of exclusions. `EpochMembers` chooses an epoch's workers. `JobRun` is left with the recovery protocol and what clients see of it.

| Option for throwing | Result |
|---|---|
| An exception class for each fault | Not built. `BadInputException` is final and public, 30 places catch it, and the exit status depends on it. A missing file must exit with 2 and yet not be believed on one worker |
| `Fault` wraps `Failure` | Not built. Every task's error handler would change, for no gain |
| A tag among the exception's suppressed ones | Chosen. It outlasts wrapping, and no `catch` changes |
| Mark the job's own `IOException` wherever job code is called | Not built. Codecs are called from dozens of places, and a missed one would make a serving job wait for ever. The class of the innermost frame is used instead, in the process that threw |

The JDK reports `ENAMETOOLONG`, `ELOOP` and `ESTALE` with one exception class, and words in the user's language. `PathErrors` looks at the path instead.

## Old and new, side by side

`OldFate` made the old decision, from the old regular expressions and counters, beside each new one. It is in the commit "Decide a job's fate by one pure function of its attempts".
The two were compared in the verdict, the remedy, the pause, and the workers to be left out.

In the simulator's directed tests 1,902 decisions were the same, and 5 differed. All five were longer pauses, of up to 10 s in place of 0.2: the new function had counted waits for a checkpoint in shared storage
among the failures that double the pause. The old behaviour was better, and was restored. After that, 1,800 random seeds of nine kinds made 2,539 decisions, and none differed. The seeds of text ids were not compared.

These differences are meant. The comparison reached none of them. All but the last have a transcript or a test:

| Before | Now | Why |
|---|---|---|
| All storage faults shared six attempts, so one refusal after a long outage failed a batch job | Each type of fault has its own | An outage says nothing about a refusal |
| The sixth kill without a new round failed a batch job | A kill does not count if its attempt saved a checkpoint | A job that lost its checkpoint repeats old rounds, and was failed while it advanced |
| Only rounds were progress | So is more of the first load | A load is most of a job, and now outlives its epochs |
| Two crashes were alike if their descriptions were equal | They must also come in the same step | The descriptions are compared, and never read. The step alone was tried first, and failed jobs for two unrelated crashes: seeds 2505, 6000000049 and 31000003905 |
| A driver that could not start got three more attempts after the outage's limit | It gets none | They added nothing |
| Storage failures that were being gathered when a worker died counted against their workers | They are dropped | The death is their likely cause, and a real one comes again |

## Drains

The store said that a drain had begun, but not whether it had ended. A new leader had to assume that the worker might be erased, so [a job that needed it stopped](../bugs/controller-disks/failover-during-waiting-drain-stops-serving-job.md).
So did a job that had any other fault while the drain waited. A drain is now *requested* or *released*, and both are recorded. A job that has run before takes as many requested workers as it lacks. A drain that a release recorded counts as released.

## Saving after a fault

With `--checkpoint-every 5` and a kill every quarter of its length, a job went back to round 20 six times, and ran 70 rounds for 30. The first round after a fault is now saved whatever the interval, and so is the last round.
A job with `--checkpoint-every 0` still saves nothing, since that is what it asked for.

## Wrong guesses

- S3's answers about credentials and regions were first tagged as faults of one machine. In the driver those are final, so an expired token would have failed a serving job. They are now an unknown store: an outage once the job has used it.

## What is left

- `lost_seconds` does not know how much of a first load must be done again, and counts only the time without an epoch.
- A load's progress is a high-water mark of the results that workers hold. After a large loss, it takes a while to pass that mark again.
- Finished parts of the output are not progress. Six kills of executors in one long pass still fail a batch job. Deaths of workers never do.
- The attempts are in the leader's memory, so a new leader starts with none.
- A worker that leaves with notice should end its epoch as a move, which is no attempt. It must not go through `Drains`, whose request lowers the number of copies.
