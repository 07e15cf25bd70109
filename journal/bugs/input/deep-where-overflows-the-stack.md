# A long `CASE` overflowed the stack

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the guards, with 2,500 branches.

**Cause.** It became a chain of choices as deep as it was long, and nothing bounded the depth of an expression.

**Fix.** A `CASE` becomes a balanced tree. The parser, which formulas share, refuses more than 500 levels.

**Test.** `ExpressionTest.firstTrueBranchOfALongCaseCounts` and `expressionThatIsTooDeepOrTooLargeIsRefused`, seen to fail without the fix.

**Cost.** A chain of over 500 additions needs parentheses. A condition of a `CASE` may be computed once for each level of the tree.
