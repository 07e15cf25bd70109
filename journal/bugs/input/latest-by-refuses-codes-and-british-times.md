# `--latest-by` refused hexadecimal codes and British times

Date: 2027-01-09. Status: fixed.

**Found** by reading the code, and confirmed by a test. `9e10` could not be compared with `9f00`, nor `GMT` with `BST`. The code `1e10` silently beat `2000`.

**Cause.** A code without letters other than `e` passed for a number, and `BST` was no known zone.

**Fix.** Hexadecimal digits of one length are compared as such. If both also spell numbers, whose order is the other, they are refused. `BST` is +01, its only meaning in the tz database.

**Test.** Rows of the two tests of times in `LinkRulesTest`, seen to fail without the fix.

**Cost.** In text, `1e3` beside `999` is refused.
