# Leases let one controller of three prove that it missed nothing

Date: 2027-01-09. Status: standing. Leases now also [name the disks that gave them](waiting-for-an-operator.md).

**The problem.** Three machines each have a controller and a worker, and two come back empty. 0.2.0 went on by itself, even if the third had been behind. [Known disks](known-disks.md) ended that stale answer, but then always waited for an operator.

The options were weighed on paper; only the last was built.

| Option | Why not, or why |
|---|---|
| Take an empty worker for the one that was in its place | If the third machine was down while the others wrote, the loss is silent |
| Wait for all workers but two | The same |
| Trust a controller that has not restarted | It may have been cut off, or dropped for a slow disk |
| Leases alone | They take a refused connection for an ended process, and a firewall can refuse too |
| **Leases, and then only spare workers that are back empty** | Chosen. A stale answer takes a feigned refusal, and the loss of every disk that saw the later records |

**The rule.** Members already poll each other every 50 ms. Each answer now promises that for 2 s no write counts as done without the asker. If another's port refuses while both leases last, nothing was written without the asker until then.
Anything later needs that member's next process, which must first ask this one. So the proof holds for as long as that same process serves (`WriteLeases`).

A lease that ran on only while the others were heard was the first plan. A starting JVM neither refuses nor answers for seconds, so it would have lapsed on any busy machine.

`leases.pml` holds in 4,981 states, and its four planted bugs are found. It assumes that clocks run within a tenth of each other, and that no controller restarts and joins within a lease.

**The cost.** A killed standby holds a write up until its port has refused, which takes a poll or two. A paused one held it up for 2 s already.

**What no rule can fix.** Two machines that lose power look, to the third, like a cut in the network, behind which they go on. Once their disks are gone nothing else knows, so it must wait in both cases or answer wrongly in one.
