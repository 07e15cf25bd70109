# After an emoji, `**` was a product

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the bundled jobs. An integer of 19 digits could become 0 too.

**Cause.** Trino's parser counts code points, and its positions were used as indexes of UTF-16.

**Fix.** `PythonOperators` owns the positions, and counts code points. Text is also ordered by code points now, where UTF-16 put emoji before full-width letters.

**Test.** `ExpressionTest`, seen to fail without the fix.

**Cost.** None.
