# A date that was cast to `VARCHAR` got a time of day

Date: 2027-01-10. Status: fixed.

Found by an independent check of 20e4c8be, in the case `date-cast-to-varchar-gets-a-time-of-day`. It became `2027-01-05T00:00:00Z`, so `<>` kept the day that it named and `<=` dropped it. Dates were held as instants, and spelt as Java spells those.

A date is now a value of its own, and both are spelt as in SQL. A condition that compared with the `T` and `Z` must change. `ExpressionTest` and `DeltaTablesTest` show it.
A Delta column that was widened from dates to times is still spelt as a date in its older files.
