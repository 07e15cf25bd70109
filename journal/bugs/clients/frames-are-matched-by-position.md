# Ids, sets and series of frames were matched by position

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** `add_columns` took a first column of clicks for the ids, `into` named set 10 before set 2, and a dict of series ignored their indexes.

**Cause.** Each took an order for a meaning.

**Fix.** Ids are the column `id`, a named index, or text. Numbered sets go by their numbers. Series with different indexes are refused.

**Test.** `test_no_column_of_numbers_is_guessed_to_hold_the_ids`, `test_numbered_sets_are_named_in_the_order_of_their_numbers` and `test_series_with_different_indexes_are_not_joined_by_position`, seen to fail without the fix.

**Cost.** Numeric ids under another name need `columns`.
