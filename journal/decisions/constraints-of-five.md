# A quorum constraint for five, and why four cannot go on after a loss of power

Date: 2027-01-09. Status: standing.

**The problem.** A majority of five was up with intact disks, and nobody led: after one restarted while two were down, and after a loss of power from which only four came back.

## One restarts while two are down

[The constraint of three](old-disks.md) now has as many partners as make a bare majority. A member promises to join no quorum without one of them, and after a restart needs only their answers.

| Option | Why not, or why |
|---|---|
| One partner that holds it is enough | The other may have lost its disk too: `ONE_VOUCHER` |
| A restarted member has its inherited constraint held again, as three did | On paper: it may have been broken after the other partner let go |
| **Both hold the same constraint, and only the process that made one has it held** | Chosen |

| `five.pml` | States | Result |
|---|--:|---|
| `CONSTRAINED`: two crashes, and recovery only through the partners | 16.1M | Holds |
| `UNKEPT_CONSTRAINT`, `NO_START` and `ONE_VOUCHER` | 3.5M, 1.8M, 9.8M | Each is found |
| `UNKEPT_CONSTRAINT` with both ways to recover | Over 7M | Abandoned as too slow |

The model takes holding and letting go to happen at both partners at once. `VoteGuardTest` covers partners that disagree.

## The two that were away return as the partners die

The constraint first kept a member from joining two that had only been paused, once its partners were dead (`five-stop-without-two-after-a-long-pause`). 0.2.0 went on.
A member cannot simply break its promise: it could then lose its disk, and partners that were only cut off would vouch for it, and drop its writes.

| Option | Why not, or why |
|---|---|
| Make no constraint for members that are merely silent | A dead machine is silent, so a plain restart beside two of those would stop the cluster again |
| Let a constraint expire | A machine that reboots for longer than that would find it gone |
| End it when both partners' ports refuse connections | They keep it in memory, so that is safe if they have ended. But a firewall can refuse too |
| **The same, only if the others were silent; and such a constraint counts only with the maker's `DiskId`** | Chosen. A loss takes both a feigned refusal and a disk that went back in place |

A partner's true end was in `five.pml` already. `FEIGNED_END`, in which the maker ignores its constraint and keeps its disk, holds in 3.9M states with one crash. `UNKEPT_CONSTRAINT` is the loss when both signs mislead.

**The cost.** While two of five are silent, a third that comes back with an empty or copied disk waits for them, as in 0.2.0. If the partners fall silent instead of ending, the three that are left still wait for one of them.

### The partners fall silent

On real processes, two of five were paused for 63 s, and went on just as two others were paused. Nobody led for 30 s. Once one of those went on too, the acknowledged count was read.

No new rule was built. To its partners, a member that has lost power looks like one that is cut off and goes on with the other two.

| Option | Why not |
|---|---|
| The member ignores a constraint whose partners are silent | One cut and one disk that went back in place then lose its writes: `UNKEPT_CONSTRAINT` |
| The partners let go after some silence, and the member waits that out | It only moves the stop, to a machine that reboots beside two dead ones. That is the more usual fault |

`VoteGuardTest.memberOfFiveJoinsTwoThatReturnAsItsPartnersFallSilent` is expected to fail.

## Four of five after a loss of power

No safe rule exists. `GOAL_FOUR_DISKS_HIDE_A_WRITE` reaches, in 1.4M states, a confirmed write of which four disks show no trace: three members took it, and two of those went back to earlier disks.
Those four disks are just as they would be had nothing been written, and a loss of power clears all memory. So any rule that lets four go on loses that write, with only two bad disks.

| Way around | Why not |
|---|---|
| Write to four disks | Five would no longer go on without two |
| Trust a disk that has its `DiskId` | A snapshot of a block device keeps that. It would buy availability with a loss |

An operator ends the wait by starting the fifth on an empty directory.
