# A case waited for an event that its own kill had taken

Date: 2027-01-09. Status: fixed, in the case.

**Found by** two independent checks, in which `outage-before-a-brief-leader-is-not-lost` waited a minute in vain. In a loop on three cores it did so in 4 of 10 runs.

**Cause.** Nothing stalled: in all four the job had recovered within 3 s of the kill. The brief leader had recovered it too, and shown that event, but died in the second before it wrote it.
The case counted that event, and then waited for a second one. The next leader's took its place, and rightly reported the whole outage.

**Fix.** The case waits for a `recovery` event that it has not seen. Its faults, times and verdict are as before. It then held in every run, also in those that lost the event.

**What stays.** A client that follows the events sees both, and each includes the outage. Showing only written events would delay all of them by up to a second.
