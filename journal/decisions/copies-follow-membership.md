# Copies follow recorded membership

Date: 2027-01-08. Status: standing, except that [an absence no longer lowers the copies of updates](one-verdict.md).

## The problem

A file needed one copy for each worker that the leader counted at that instant, up to three. A worker stopped counting when the leader lost it for a moment, when it was suspended for a broken path,
or when two failed copies made it look cut off. Each of those was a guess, and a wrong one saved a file with too few copies:

| Guess | What went wrong |
|---|---|
| Two failed fetches mean a cut | [A failing holder](../bugs/copies/failing-holder-makes-others-look-cut-off.md), [a healed cut](../bugs/copies/healed-cut-leaves-one-copy.md) and [a slow link](../bugs/copies/slow-link-leaves-one-copy.md) each left one copy. After three fixes, [a slower link](../bugs/copies/slower-link-leaves-two-copies.md) still left two, and a real cut [cost minutes for each file](../bugs/copies/cut-off-worker-is-waited-for-once-per-file.md) |
| A worker that is not heard is gone | [Resets at the leader](../bugs/copies/resets-make-repair-drop-a-copy.md) made a repair move files from three disks to two. The simulator found that once in 170,000 seeds. Cutting two of four workers off for 11 s shows it every time |

## The rule

`Membership` records the workers' names and the number of copies in the metadata store.

- The number rises when that many workers are alive together. It falls only by a drain, or by an absence of 10 s beyond the detection of the death.
- A repair keeps as many copies as the file has on members, absent ones included, up to that number.
- The verdict "cut off" is gone, with the outcome `READ_IN_PART` and each worker's memory of what it had fetched.
- A worker that reaches no holder reads through the leader. It is a member because it reaches the leader, so that path exists.

## Options

| Option | Result |
|---|---|
| A configured number, as Kafka's `min.insync.replicas` | Not built. Three workers of which one dies would save nothing until an operator came, and today they go on |
| Record only the number | Not enough. A repair must know whether an absent holder still counts, or an only copy could never get a second beside a full disk |
| Count the names | A cluster of two that replaces a worker under a new name would need three copies for 10 s. So the number rises only by workers that are alive together |
| Clear a worker's absence when it returns | A third worker that dies as it starts, every few seconds, would hold up every write for ever. Presence takes from the absence instead |
| A cut-off worker only costs waiting, with a message | The first plan. On three workers one broken path would stop a serving job until an operator came, and two existing tests say that it must not. The relay costs 50 lines |
| Batch checkpoints wait like the rest | On three machines that are replaced every few seconds they would seldom be saved, and losing one costs only time. They get a copy on every live worker, `survives_lost_disks` says how many, and repair adds the rest |

## What went wrong on the way

- The first relay asked the leader after the direct attempts had failed. A holder whose disk hung was then waited for twice, 35 s in place of 20, and a test of that delay failed. One byte is now asked for through the leader meanwhile, and the relay is used only if that arrives.
- The record was first written at the leader's tick. Two of 250 seeds saved a checkpoint in the 100 ms before it. It is now also written before new files are counted.
- Waiting is only right if the copy then ends. On real processes, with a link of 2 Mbit/s that drops packets, it did not, for two reasons that the verdict "cut off" had hidden:
  - A copy that was most of the way through was given up after 72 s, and begun again with twice the limit. An 11 MB table took 180 s in one run, and over 240 s in another. Workers now report that a top-up advances, and the doubling limits are gone.
  - One reader crowded the other out, whose failure ended the whole attempt every 21 s. A 33 MB table got nowhere in four minutes. A target that fails while another advances now tries again alone.

## Costs

- When a death leaves fewer than three workers, a serving job acknowledges nothing for 10 s, or until 33 s after a controller's start. It used to go on at once with two copies. With four workers or more, one death costs nothing.
- The first file that needs the relay waits for the direct attempts: 5 s for each holder, and 5 s more. Later files go through the leader at once, a chunk at a time, until one direct read of a byte is answered.
- One write of the workers' names, at most once a second while they change.

## What is left

- Two known issues about full disks stay. [Publishing on three workers beside a full disk](../bugs/copies/publishing-waits-for-a-left-out-full-disk.md) has no fix: three copies need three disks. [A job whose own workers' disks are all full](../bugs/copies/members-disks-all-fail.md) has another cause, that executors write only to each other. Both cost waiting, and neither costs a copy.
- A restore of a checkpoint does not use the relay. A member that reaches no holder is left out as before.
- A worker that leaves with notice should be absent, and not drained. It then lowers nothing for 10 s, and a replacement within that time keeps the number at three.
