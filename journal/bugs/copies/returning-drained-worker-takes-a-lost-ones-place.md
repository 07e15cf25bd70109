# A worker that returned during its drain took a lost one's place

Date: 2027-01-10. Status: fixed.

**Found by** seeds 47 and 136 of the operator in `LostWorkersTest`. One of four workers was drained, and the number of copies fell to two.

**Cause.** The worker returned, and passed for a new one in place of another that was lost. The repeated drain then took it out a second time.

**Fix.** A drained worker that returns takes its own place again. A new leader knows that only of those that were drained while they were lost.

**Cost.** None.

**Test.** `MembershipTest.workerThatReturnsDuringItsDrainTakesNoLostOnesPlace`.
