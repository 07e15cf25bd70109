# A colon after an id costs the first dimension

Date: 2027-01-10. Status: open.

**Found by** an independent check of the last fixes. 0.4.0 has it too. `sku7:69,12,...` is read with the id `sku7:69`.

**Cause.** Ids such as `doc:12` and times must be read, so a number after a colon is doubted only if it has a point.

**Left to try.** No fix has been tried. Excuse a whole number there only if the other dimensions have fractions.

**Test.** The case of this name, which is expected to fail.
