# The critical path of a recovery and of a move

Date: 2027-01-10. Status: standing.

## The problem

[Under the target's faults](../measurements/the-target-at-c3728c66.md) the rounds of 8bd404e9a took 126 s, against 59 without. These are the steps, from [its events and phases](../../bench/results/cluster/target-8bd404e9). Steps under 2 s were not kept, so they are known only together.

| Seconds | A death in round 25 | Thirteen workers leave with notice |
|---|--:|--:|
| Noticing it, or waiting for two checkpoints | 2.5 | 6.4 |
| Joining, two surveys, listing the store | 2.5 | 2.5 |
| Rows from the store | 2.5 | Fetched ahead |
| Drafting, keys and replies | 4.5, with the names | 7 |
| Names from the store, and announcing them | | 7 |
| Restoring | 4.8 | About 1 |
| What the first round took beyond a usual one | 4 | 2 |
| Rounds repeated | 7 | None |

Reading the code against that gave these causes.

1. **Survivors idled for 9 s, and then restored for 2.** One thread made 1.5 GB of arrays, and a page that is touched first costs 2 s a GB on those VMs.
2. **The move was hardly prepared.** Its notice came 6 s before the load ended. A load only fetches, and leaves out what is in the store. Nobody asked again when the load had ended.
3. **Every step exchanged a count between every pair of workers,** 16,000 messages, though only two of eleven send anything. The first also waited for every newcomer's handshakes.
4. **A recovery took in a replacement that was two seconds old.** The target's replacements come just as its next worker dies. One gets no partition, but all waited for it to join, and to read from the store with cold code.
5. **An epoch that took newcomers in reset the price of leaving a worker out,** from 50 s to 2. A disk that stalled for a few seconds then lost the job its worker's results.

## The changes

| Change | By itself |
|---|---|
| Survivors restore beside the load, and adopters fetch their segments then (`EarlyRestore`) | The restore step took 141, 166 and 191 ms, and takes 11, 12 and 15 |
| Steps that send nothing exchange no counts, and the names need one step | A move's set-up has two exchanges of counts where it had eight. One machine shows no time for that |
| A move is prepared again when its load ends. Its deadline follows the grace that is left | Not timed. It takes the drafts and the names out of the pause |
| Rounds go on until an earlier checkpoint has ended, as for a move for balance | Not timed. The pause then has one checkpoint |
| A recovery does without a few cold newcomers | Not timed. On one core each, joining took 0.6 to 0.9 s with one, and under 0.1 without |
| A first load prices leaving out by all its epochs, and keeps named workers through other faults | In the simulator only |
| An output is not rolled back while others are writing parts, for up to half of its time so far | In the simulator, 120 parts of 120 are kept, and 117 without |
| A worker that is starved in a set-up hands over first | In the simulator only |
| With a store, a move off a slow disk or link is prepared, as is one off a suspended worker | Not timed |
| Spare copies begin at the second loss, and no recovery waits for an executor to start | Deletes the estimate of what recoveries cost. A long job without a store now copies its rows once, where it might not have |

The times are of three workers of four threads on four cores, with a store and 204M links of URLs in three partitions. So the lost one has the target's size: 68M links and 6M vertices.
Three runs in turn with aa94e8a03 had one hash. The whole recovery took 1.30, 1.41 and 1.53 s, and takes 1.17, 1.29 and 1.29: 0.2 for rows, 0.5 for the draft, 0.15 for keys and 0.04 for replies.

**On 64 VMs of four cores,** each with the target's share (106586807, with all other changes of its day), one recovery from a death in round 2 took 7.5 s. That of 8bd404e9a took 14.2 on 128 other VMs. No checkpoint had been recorded yet, so this shows the tables' making and not their early restore.

| Joining | Two surveys | Planning in the driver | Listing, and copying to the store | Rows and names from the store | Draft | Keys | Replies | Names | Tables |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.2 | 0.5 | 0.6 | 0.4 | 2.8 | 1.4 | 0.6 | 0.4 | 0.3 | 0.3 |

The median worker read from the store for 0.6 s, and the last for 2.5. Nobody had notice in that run. A replacement that a death in the merge took in still held the joining up for 2.5 s, where 0.2 are usual.

## Not built

| Idea | Why not |
|---|---|
| Numbering one partition's vertices on several threads | It is at most 0.15 s of the 1.3 |
| Exchanging only the changed keys | That was so already |
| An output's recovery that lays out no edges | A partition's vertices come from the keys of all groups, and the lost groups' keys from their drafts. Only the replies could go, which are 0.04 s. Saving the vertices would spare 0.9 s, for a second path through the load |
| Letting survivors finish the output before the recovery | It spares the parts in flight, on average half a part's time. The lost parts then take a whole one, with most workers idle |
| Kernels that outlive their epoch, as a load's tasks do | They read the graph and the names that the next epoch's load changes |
| Handing tables over at a barrier, without a checkpoint | It would spare a move 2 to 3 s, and needs an epoch that starts from no record |
| Restoring into the old arrays | A dense partition would need a second way to become empty. The new ones are made off the critical path |

*Wrong guesses.* That replacements are slow because they warm up on their one core: under a kill every 5 s they join after 2.5 to 5 s, and a warm-up begins only after five quiet ones. And that the restore was slow for its reading: it reads 84 MB from the page cache.

Skipping the counts shifted the simulator's timing, and showed another fault. After two noisy windows the balancer made a healthy worker a reserve, beside the slow one. Until it has three, a reserve must now be twice as slow.

## What is left

- A move is still unprepared if there is nothing to fetch or nowhere to fetch it from: for newcomers to a load, for a worker that keeps pausing, and for a slow disk or link without a store.
- A move pauses for a checkpoint, the keys and the replies. The first round of every epoch sends whole values.
- A death during the output loses the parts in flight on all workers. Until the last checkpoint is recorded, which takes 8 to 11 s at the target, it loses the whole output and five rounds.
- The two surveys and the listing of the store are three steps. The draft waits for the lost names to come from the store, though only the output needs them.
