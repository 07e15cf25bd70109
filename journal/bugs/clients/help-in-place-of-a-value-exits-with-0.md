# `-h` or `--help` in the place of a value exited with 0

Date: 2027-01-06. Status: fixed.

**Found by** a developer, and shown by a tester as `key-dash-h-prints-help` and `value-dash-dash-help-prints-help`. A script that looked up the key `-h` got the help as the answer, with exit 0.

**Cause.** Every command took these words for a request for help, wherever they stood.

**Fix.** Amid a command's parameters, or right after an option of a job, the help goes to standard error and the exit status is 2. The message says how to give such a value.

**Test.** `BadInputIT.helpSucceedsOnlyWhereNoValueCouldStand`.

**Cost.** `table get ranks --help` still shows the help, but exits with 2. **Affected:** such a command did nothing.
