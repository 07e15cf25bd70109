# `yarn down` deleted a kept graph without `--discard`

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the operator's tools, on a real ResourceManager. It exited with 0.

**Cause.** The check for saved data is older than kept graphs, and asked only for jobs and tables.

**Fix.** It asks for graphs too.

**Test.** `YarnIT.downRefusesToDeleteATableOrAGraphAndOtherwiseLeavesNothing`.
