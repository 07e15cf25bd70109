# A job's clock goes on from a recorded date

Date: 2027-01-10. Status: standing.

## The problem

A new leader took a job's age from its last recorded event, and added the time without a leader, as the workers had measured it.
A load has no events, so all of it before the old leader's death was lost: a job of 44 s ended with "Done in 22.7 s". That figure is the one that we publish.
A phase was also written only together with an event, so the load counted as waiting.

A `recovery` event was shown up to a second before it was written. If the leader died in that second, the next reported the same lost time, and a client that added them up counted it twice.

## Options

| Option | Why not |
|---|---|
| Write the age every second | Needs no dates, but still needs the workers' measure of the gap, and that is missing when they restarted too. An idle serving job would write for ever |
| Give each outage an id, so that clients can drop repeats | The two leaders need not agree on where it began, since the events before it are lost too. And every client would need the rule |
| Show all events only once they are written | Delays each round's line by up to a second |

## The choice

`JobClock` records the date at which the job's age was zero, in the write that accepts or resumes it. A new leader subtracts that from its own date, and never goes below the last event's age.
So the age errs by the difference between two controllers' clocks, once for each change of leader. The workers' measure of the gap remains for `lost_seconds`, and moves that time to the phase `recovery`.
A change of phase is written within a second. A `recovery` event is written at once, and shown only then; later events wait behind it.

A serving job's rounds can run again well before its updates are acknowledged, if those wait for a repair. So its `recovery` event waits for that too, and `lost_seconds` includes it (`ServingStallTest`).

`CostOfFaultsTest` compares the clock with the simulator's through three leaders, and `RecoveryIT` with the wall clock.

## A serving job after every node has restarted

The workers' measure is gone then. A batch job uses the date of its last event, but a serving job may have been idle for days, so its `lost_seconds` left the outage out.
Each controller now writes the date to `last-led` in its state directory every 2 s while it knows of a leader (`LastLed`, `ServingOutageTest`).
Putting that date in the records was rejected: an idle cluster would write to its store for ever, and any backup of its controllers would at once be behind what the workers have seen.

## What is left

A leader that dies before a serving job has recovered from such an outage takes the outage with it.

If a leader lives too briefly to see the job recover, the gap before it stays in the phase that it interrupted. The total is right.
