# Python's `checkpoints=False` made a directory named `False`

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the clients, and shown as `python-checkpoints-false-names-a-directory`. The documents say that `False` leaves an option out, but `checkpoints=False` was taken for a path, and `memory=False` was refused.

**Cause.** The rule was applied only to a job's own options. **Fix.** It applies to those of `run` too.

**Test.** `test_false_leaves_out_an_option_of_run_too`. **Cost:** none. **Affected:** such a job has its checkpoints in `False`, below the directory that it was run from.
