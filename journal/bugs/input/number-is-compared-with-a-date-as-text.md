# A number was compared with a date as text

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients. `dt >= '2027-01-04'` kept `dt=20270103`, and on milliseconds its answer did not depend on the time.

**Cause.** Two values of different kinds were always compared as text.

**Fix.** A time beside a number makes a bad record. In text and CSV that holds for eight or more digits that start with 1 or 2.

**Test.** `ColumnBindingTest.numberIsNotComparedWithADateAsText`, seen to fail without the fix.

**Cost.** Such a condition must be written as `dt >= 20270104`.
