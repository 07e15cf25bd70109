# A formula multiplied by a reciprocal where it said to divide

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24, as `formula-divides-weight-by-a-reciprocal`. `weight / out_weight` along an only edge gave 0.9999999999999999.

**Cause.** The plan moved `weight` to the end of any product or quotient, so that `sendAlong` could multiply by it. `out_weight` also lost the low bits of weights below 1e-298.

**Fix.** Only `x * weight` is sent that way. Tiny weights are lifted before they are summed.

**Test.** `IterateTest.weightIsDividedAsWritten`. It failed without the fix.

**Cost.** Other messages with weights are [computed for each edge](../../decisions/sums-in-limbs.md#cost).
