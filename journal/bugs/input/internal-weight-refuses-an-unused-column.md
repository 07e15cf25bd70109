# `--internal-weight` refused a negative column that it does not use

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the graph jobs, and repeated on the packaged program.

**Cause.** The look at the first records read weights, although the load does not.

**Fix.** Both ask `EdgeOptions.asRead`.

**Test.** `LinkRulesTest.internalWeightDoesNotJudgeAColumnThatItIgnores`, written with the fix, on the input that failed by hand.

**Cost.** None.
