# A 32-bit 0.7 failed `>= 0.7`

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the graph jobs. NaN also passed `> 0.5`.

**Cause.** The float was widened to a double, which is below 0.7. `Double.compare` puts NaN above everything.

**Fix.** A float meets whole numbers and decimals as a float, and every comparison with NaN but `<>` is false. `floor`, `ceil` and `round` keep all digits of exact numbers.

**Test.** `ColumnBindingTest.numbersAreComparedAsNumbers` and `ExpressionTest`, seen to fail without the fix.

**Cost.** `x > 0.5` no longer keeps NaN.
