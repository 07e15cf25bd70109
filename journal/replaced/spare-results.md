# Spare results for a load that keeps losing workers

Date: 2027-01-10. Status: replaced by [repairs-in-a-load](../decisions/repairs-in-a-load.md).
`Spares` (e0768e553 removed it) is no longer in the code.

## The problem

With one of 16 workers killed every tenth of the job's time, a load of URLs had not ended after three times that time. It scanned nearly everything, and then circled. The merge needs every run at once. A lost run took 9 s to make again, since a zstd file cannot be split, and the next death came first.
Building partitions needs every row at once, and would have circled too. Only built partitions had [spare copies](../decisions/cost-of-a-loss.md).

## Options

| Option | |
|---|---|
| Smaller tasks | A task is one file already |
| Let the merge use [forwarded](../decisions/forwarding.md) pieces of lost runs | It helps only the merge, and not the dead worker's own cells. The rows are lost all the same |
| Always keep two copies | 7.5 more bytes a link on the network and the disk, or 80 s of a link at the target, for jobs that mostly meet no death |
| Copy when deaths come sooner than a repair takes | Machines that die together are noticed in several epochs, a second apart. One such event would have set off the whole copy. Not built |
| **Copy as eagerly as the losses so far justify** | Chosen. It needs no clock, and no guess at the rate |

## The rule

Workers remember how many epochs of a load began without a worker of the one before. A newcomer learns that with its first tasks, and all forget it when the rounds begin.

- **Two losses are free,** or one for every 16 workers if that is more.
- **After those,** idle workers copy results that only one worker has, in an epoch's first wave and for as long as one task takes. A repair of a few large files leaves most workers idle for just that long.
- **From a quarter as many losses as workers,** all copy everything, before their tasks and in every wave. A loss costs one worker's share of the work, and by estimate a copy costs a tenth to a fifth of its task. So this is the rule of ski rental: buy once the rent has come to the price.

A death then loses only what was made since the last wave began. Results are copied latest stage first, and not while the disk has less free than the results take.

## Wrong turns

- *The time for copies first grew with each loss,* by the wave's own tasks. But an epoch that had lost no result had no repair, and so renewed no copy. In `StagesTest` a death still cost 2.2 of a worker's 4 tasks.
- *Then the time was that of the longest task, as the results record it.* Copies record none, so it fell to nothing once the makers were dead: 0.8 tasks. It is now at least a second, and a death costs under 0.5.
- *Idle time alone is not enough.* Where a repair keeps every worker busy, nothing was copied. The fourth death in `LoadFaultsTest` had 1,640 of 4,800 lines read again, as before. That led to the third part of the rule.
- *Counting all interruptions* would have had a cluster that grows during a load copy everything.
- *Two free losses on any cluster.* On 128 machines of one core, a tenth of them died together, and that ended three epochs. Each later repair then also copied about 7 MB/s a worker, beside the tasks that it waited for. What that cost was not measured apart, and the higher threshold has not run there.

## Results

`bench/churn/run`, row `kill-T/10`, with 700M links of URLs on 16 workers of one machine with 32 cores. The job without faults took 52.6 s, in one run. Both outputs had its bits.

| Run | Deaths | Loaded at | Ended at | Multiple |
|---|--:|--:|--:|--:|
| First | 19 | 67 s | 103.4 s | 1.97 |
| Second | 16 | 50 s | 84.8 s | 1.61 |

These are of the whole build 452bb756, which also has warm executors and reserves. 8e82dd9b was not run beside it, and did not load 1,200M links in 64 files within 3 times.
With 60M links on eight workers that shared five busy cores, an early form of the rule did not finish in 3 times. A death came every 3.8 s, and each replacement's start took 1 to 3 of them.

## What is left

- **A lost task is repeated whole.** On 128 machines of one core a task had three files, so a death kept a third of the workers busy for 25 to 42 s and the others idle. Runs that end with their files could be remade one by one.
- A worker that leaves with notice during a load hands over no results, so its input is read again.
- Built partitions have spare copies of their own, by another rule.
