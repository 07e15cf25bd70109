# Slow machines among hundreds

Date: 2027-01-10. Status: standing.

## The problem

On 496 one-core VMs, ab0fbc26 had not ranked 40B links after 390 s. After round 7 it began a dozen epochs in 109 s, and went from 478 workers to 418. Its rounds took 4.5 s before and after.
It had lost 25 s in the load in the same way, and jobs of 30 s lost 6 to 8. [At the target](../measurements/the-target-at-c3728c66.md), all waited 24 s while the rows of a worker with a slow disk were made again.

The logs, the machines' counters and the code gave six causes.

1. **Every outlier was charged the median worker's idle time.** That was 40% in rounds and 75% in a set-up, whoever was left out. The hosts took 30 to 55% from the named machines, and 17% or more from a tenth of all.
2. **The price of a move fell to nothing when an epoch began,** since it was half of the set-up so far. Suspects kept their waiting, so one was named 30 ms into the target's move, and another 130 ms into the first move of the twelve.
3. **A move was not prepared while workers were still joining.** The order was dropped, and the move counted as ready.
4. **A recovery began again for any named worker that was among the last quarter of any step,** whatever it held.
5. **Nothing looked at the time that was left.** One job moved after round 29 of 30.
6. **A move within a recovery ignored its plan,** and a first load is one from its first death on. A worker that had handed over stayed, so the move was made again, three times in 4 s. That may be why the target's load still copied rows after its move at 348 s.

## The choices

All but the third row are for batch jobs. A serving job's callers wait for whichever worker has their key.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What has an outlier cost? | The time in which nobody else is awaited, or the busiest other worker is idle. Much younger outliers count among the others, since more will follow | All outliers taken out together, *seen*: a fifth of the machines were slow at any time, each for 10 s, and all were charged |
| How much of that is evidence? | What exceeds twice the cost of the worst machine that then got well by itself, up to 20 s | A wider margin for outliers. Slowness is a continuum, and a machine at a quarter of the speed must still go |
| When is a move prepared? | As soon as the workers have joined, and for a slow disk too | |
| What does a move cost? | At least 20 ms a worker, and what the last epoch expected. A graph adds one or two rounds, since its first send whole values | Two rounds less all waiting for outliers, *seen*: on noisy hosts that is a quarter of a round |
| And one that is not prepared? | Without a store, an eighth of the first load, in every epoch | Half of the last set-up, which may have been a prepared move's |
| Must it pay in the time that is left? | Yes, if the program has said how many rounds it expects | Counting the output, which others write for a slow worker |
| May a set-up be begun again for a slow worker? | At the same price as any unprepared move | At once, unless the job has no input |
| Is a late owner relieved in the load? | Once nobody else has been awaited for as long as an epoch takes. If the layout ends first, a round must show the gain, from 76 workers on | After the first round in any case: at the target that round took 2.1 s, as it should |
| Is a worker taken back when its mark ends? | Only if its share of the remaining rounds would repay leaving it out again | Always, *seen*: one that was still 30 times as slow came back for the last four rounds |
| May a job balance while a named worker stays? | No, as before | Yes, *seen*: it took workers back and moved on noise, up to seven times |

Unprepared moves remain for a slow link without a store, which could not carry the rows, for a worker that has not handed over by the time it has cost as much as making its rows again, and in a set-up with a store.

## In the simulator

`NoisyMachinesTest`: 48 workers rank for 30 rounds. Each draws its speed anew every 4 to 15 s, and one time in five is 2 to 5 times as slow. A move there pauses for under a second, so it shows the decisions, and not what they cost.
With the old rules the five seeds made 3 or 4 moves, and ended on 36 or 37 workers, at the limit of a quarter. The test now demands 42, and that a worker which stays 30 times as slow has gone by round 6.

## On 248 one-core VMs

One run of each job with e2a4563a, which still had the sixth cause, and none with the old rules on these machines. 20B links took 200 s with a death, and no worker was left out. One move in the load cost about 3.5 s.
Two warm jobs of 500M links took 39 and 40 s without a move. A third, on fresh processes, took 67 s: two VMs with a twentieth of a core were taken for dead three times, and taken back.

## What is left

- A job still leaves out a few machines that would have got well, most of all before it has seen any do so.
- A short job on a wide cluster keeps its slow machines, even those that the last job named. On 248 VMs its rounds took 0.62 s, against 0.48 in the job that did without two. An epoch is priced at 5 s there, and takes such a job about 3.
- The rows of `bench/churn/run` have not been timed with these rules.

## Naming does not wait

*Tried and undone:* while removals backed off, a slow worker was not named either. That kept operators from knowing, and `OverloadTest` failed, since it times the wait from the naming. `NoisyMachinesTest` holds without it.
