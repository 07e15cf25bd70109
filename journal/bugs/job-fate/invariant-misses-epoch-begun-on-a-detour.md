# An invariant missed an epoch that began on a detour

Date: 2027-01-10. Status: fixed. The mistake was the simulator's, and no result was wrong.

Seed 5000000184 of a70c2d3b broke `EpochsStartFromOneRecord`: "job1 went on from round 0 with the tables of round -1".

**Cause.** The leader had no open connection to the root worker, and sent `Begin` through another worker, inside a `Detour`. It named no checkpoint, which is right for round 0. The invariant read only direct frames, and -1 stood for an epoch that it had not seen begin.

**Fix.** `Envelopes.sentBy` unwraps a sender's own detours. `LowerJobsGiveWay` and `NobodyIsEvicted` had the same gap, and use it too. No condition is relaxed: an epoch with no `Begin` still breaks the invariant.

**Test.** `EnvelopesTest`. The seed passes on a70c2d3b with this change, and with the same trace up to that recovery.
