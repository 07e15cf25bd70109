# An output was refused for an id that `--where` left out

Date: 2027-01-10. Status: fixed.

Found by an independent check of 20e4c8be. A kept graph records whether a format can hold all its ids, and that was applied to jobs and exports that chose only some.

Those are now refused only when they come to write such an id. `KeptGraphsTest.idThatAnOutputCannotHoldIsNotRefusedOnceAConditionLeavesItOut` shows it.
