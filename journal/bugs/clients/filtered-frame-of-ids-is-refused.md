# A filtered frame of ids was refused

Date: 2027-01-09. Status: fixed.

**Found** by an independent check. `removed=frame[frame.spam][["user"]]` worked in 0.2.0.

**Cause.** A filter leaves gaps in the row numbers, and [an earlier fix](lone-column-beside-an-index-is-taken-for-ids.md) then accepted only a few names for the column.

**Fix.** Since 1ba93a59, `user`, `host`, `docid`, `product_id` and the like name ids too.

**Test.** The case of this name, and those names in the Python client's `test_graph.py`.

**Cost.** A filtered frame of one numeric column with an unusual name is still refused.
