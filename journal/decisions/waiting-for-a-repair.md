# What workers do while they wait for a repair

Date: 2027-01-10. Status: standing.

## The problem

[At the target](../measurements/the-target-at-c3728c66.md), c3728c66 lost a worker 21 s into the step that builds and lays out partitions. That step ran for 46 s more, where it takes 36 in all, and the load ended another 16 s later.
The unfinished steps had logged nothing, so this is from the events and the code.

| Seconds | What | Why |
|---|---|---|
| About 2 | The next epoch reaches its tasks | |
| 10 to 20 | The dead worker's 144 files are read, and its 16 batches numbered | Every partition reads every batch. Every worker got a file, the slow and the cold too, so the slowest set the pace. The run without faults spent 20 s on such a chain |
| | Meanwhile nobody fetched, built or drafted | A task fetched only once all its inputs existed. A draft began only once the whole repair had ended, even on a worker that had all its rows |
| 5 to 10 | The rest is built | The four tasks that each worker was running had been aborted |
| 13 to 15 | The layout | |
| 16 | A move away from a late worker, and the keys | [A separate matter](slow-machines-among-hundreds.md) |

*Our wrong guess* was that survivors lost what they had built, or that few workers redid the lost share. They lost only their running tasks, and all took part. The time went in doing things one after another.

## What was built

Gains are estimates for the target, from the lengths of its steps. Only the target has the idle threads and the narrow links that they need, and none was timed alone.

| Change | It helps a death | By estimate |
|---|---|--:|
| **A partition's task outlives its epoch,** once it has fetched its input | While partitions are built | 3 s |
| **A waiting task's input is fetched early,** from the results that exist. The task then fetches only the remade ones | Early in that step, which is bound by the links | Up to 10 s |
| **A waiting worker drafts,** if it lacks at most a ninth of its rows or has a paused draft. The draft is aborted, as at the end of an epoch, when a task is ready | Late in that step, and in the layout | 4 to 9 s |
| **The fastest readers take the lost files,** with two threads for each file, and no newcomer | After the scan | 2 to 5 s |

Steps that an epoch's end cuts short now log their time under `-Dtessera.steps=true`, as does each awaited result.

Two older faults showed once the simulator's timing had shifted. A death while rows were sampled counted the wait for its detection as work that was kept. And a copy to the store that ended just as the output began cancelled the store's rest, so the last checkpoint was copied beside the output.

On five one-thread workers with 117M links of URLs, a death halfway through that step left the same ranks in three runs. The machine was too busy to time them.

## Not built

| Option | Why not |
|---|---|
| Drafting beside a repair's tasks, on other threads | It would hide the layout on the workers that number lost batches too. But each counts on having the heap to itself |
| A spare copy of the piece that a worker's batches have for its own partitions | In the layout that is all that a death destroys, 12 MB. But a partition would need a second kind of input, for a window of 13 s |
| Keeping the dictionary out of the store | Of the 19 s that the merge and numbering lost with a store, about 8 follow from having 114 workers, and some from the dead workers' inboxes. The rest buys about 7 s at a later death in the load, and twice that in the rounds |
| A checkpoint of round 29 | It would spare four rounds, 6 s, if a death falls in a window of 14 s. That is worth 0.8 s, and costs about as much |
| A smaller last checkpoint | The values of pages without links exist only from the last round on, and are what lets another worker write a part |
