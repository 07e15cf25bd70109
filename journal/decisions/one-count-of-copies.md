# One count of copies, for all that cannot be computed again

Date: 2027-01-10. Status: standing.

It replaces the exceptions for tables in [one-verdict](one-verdict.md) and [controller-as-third-disk](controller-as-third-disk.md), and the latter's choice to copy only new files.

## The problem

An independent check of 0.4.0 lost confirmed data in four ways that no random fault had found. `Safety` was one class, but `FileCopies` gave it several counts, each with its own idea of a holder that had not looked, or was silent.
Tables had three exceptions: silence lowered their number, a lost worker's copy counted for nothing, and a controller was asked only once, and could decline.

## The rule

What cannot be computed again is confirmed on three disks, of which a store may be one. Only a drain lowers that. What is known of a copy is ordered, and there is one count: the copies of which at least so much is known.

| At least | Means | Is needed for |
|---|---|---|
| Intact | The holder's present process wrote it, or checked its sums | A drain, the end of a notice, dropping a fourth copy |
| Found | That process has listed it | A confirmation, and the figures in `status` |
| Unknown | Nothing speaks against it | Nothing relies on it, but a repair must make up for it |

A repair is planned by the copies that are worth reading, and allowed by that count.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Must a copy be intact for a confirmation? | Found is enough. A process says in its heartbeats that it has yet to list its files | A new leader cannot tell who has restarted, and the daily check forgets what was intact. Updates would wait each time until every byte had been read |
| A serving job's older files on a silent worker | They are copied to a controller, and updates wait | A copy in the background would not stall, but would confirm on two disks that answer. Leaving them, as before, does that for good |
| A table's | They stay while it has three copies that nothing speaks against | Nothing more is confirmed on them, and kept graphs would take the room that updates need |
| Adding a copy under the old name, and striking none | No | A late order to delete old names would remove it |
| One live copy, two silent ones, and no third disk | The file stays until both are drained. A drain lowers the number when it is asked for, or it would wait for the repair, and the repair for it | At first the drain of either let the file move to the live workers. [That lost data](../bugs/copies/drain-of-one-lost-worker-gives-up-anothers-copy.md) |
| Which worker "cannot write" | One that has refused a copy or been stuck on it, with a back-off | The ledger's verdict includes slow processors and links |

**What failed.** At first a controller was tried whenever a top-up was late. A slow link at the source makes every target late, so copies began again for ever; three tests of slow links showed it. Now only one stuck target, beside others that have finished, is replaced.

## What it costs

- On three machines with a controller and a worker each and no store, a job that publishes fails after 150 s while one is down. It used to end with two copies.
- On three workers without a store, updates wait after a death until the job's files are on a controller, or the worker is back. If no controller has room for all of them, they wait for the worker or a drain. They used to need room only for new files. The wait was not measured on a large job.
- Two lost workers can leave a table with one live copy until they return or are drained, if there is no third disk.

## Evidence

`OnlyADrainLowersCopies` watches every seed of the simulator. `LostWorkersTest` adds an operator who drains lost workers and erases their disks, and `PlantedBugsTest` plants each of the four losses again.
