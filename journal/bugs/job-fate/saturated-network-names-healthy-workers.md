# On a saturated network, healthy workers are left out as slow

Date: 2027-01-09. Status: open.

It was first seen [while testing shortcuts](../../decisions/shortcuts.md). On 25 simulated workers with equal links of 200 kB/s, each of three seeds named four to six workers. Results are right.

**Cause.** Probes wait behind the job's own data. A worker with somewhat more traffic is still sending when the others are idle, so its round trip takes 300 ms against a median of 1. Its own traffic excuses that only above 25 MiB/s, and at twice the median's.

**Why it is open.** No fix was tried in code. The barrier holds all links to one pace, so a narrow link carries as much as the others, and the first worker to be named carried only a quarter more. Lowering that factor would excuse truly narrow links. Telling them apart needs a link's bytes for each second in which it has a queue, which no sample has.

**Test.** `ShortcutsTest.saturatedNetworkOfEqualLinksGetsNobodyNamedSlow`.
