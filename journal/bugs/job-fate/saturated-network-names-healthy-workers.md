# On a saturated network, healthy workers were left out as slow

Date: 2027-01-09. Status: fixed.

It was first seen [while testing shortcuts](../../decisions/shortcuts.md). On 25 simulated workers with equal links of 200 kB/s, each of three seeds named four to six workers. Results were right.

**Cause.** Probes wait behind the job's own data. Every link has a queue for a part of each round, but not at the same moment. The leader compared a round trip with the others' latest ones, and so saw 300 ms against a median of 1.

**Fix.** It now compares with the median of each machine's worst recent round trip. That fades by 5% with each sample. One slow link does not raise it, since a machine reports the best of three peers.

**What failed.** With a fading of 20%, each seed still named one worker. Excusing a link for its traffic was not tried: the barrier holds all links to one pace, so a narrow one carries as much as the others.

**Cost.** After most links have been congested, a link that is only mildly slow is named later. By calculation, 200 ms of delay is not an outlier for about 30 s after round trips of 1 s everywhere.

**Tests.** `ShortcutsTest.saturatedNetworkOfEqualLinksGetsNobodyNamedSlow` and `narrowLinkOnASaturatedNetworkIsStillNamed`. The class's other tests no longer ignore workers that are left out as slow. The recordings of real runs give the same verdicts. No real network was saturated.
