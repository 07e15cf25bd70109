# Long vectors in brackets were refused

Date: 2027-01-10. Status: fixed.

**Found** by an independent check of 20e4c8be. `id<TAB>[...]` was refused once a line had over 32 KiB.

**Cause.** The sample ended within the list, so the tab did not fit.

**Fix.** A first line that is cut gets the bracket and quote that it lost.

**Cost.** None.

**Test.** `InputBindingTest.listThatIsLongerThanTheFirstLinesIsOneVector`, and the case of this name.
