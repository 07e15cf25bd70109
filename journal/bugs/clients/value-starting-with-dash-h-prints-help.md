# A value that starts with `-h` printed the help, and exited with 0

Date: 2027-01-06. Status: fixed.

**Found** by the independent review of 13fc7636, in `value-starting-with-dash-h-prints-help`.

**Cause.** The parser read `-hello` as a cluster of short options.

**Fix.** Short options are no longer clustered, and a word that starts with `-h` right after a job's option is that option's value.

**Test.** `BadInputIT.isRefused`.

**Cost.** After a job's flag, such as `--overwrite`, ask for help with `--help`.

**Affected.** Such a command ran no job.
