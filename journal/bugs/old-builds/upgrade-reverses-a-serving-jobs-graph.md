# An upgrade reversed a serving job's graph

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24, as `upgrade-reverses-a-serving-jobs-graph`. A job of 0.1.0 with a flag of its own called `--reverse` gave other answers. One called `--normalize` made its numeric ids text, so that its updates belonged to other pages.

**Cause.** `GraphInput.from` reads more options than it did, and the one load under the earlier rules obeyed them.

**Fix.** That load leaves out the rules for links, the text ids that they imply, `--separator`, `--comment` and `--changes-since`. A job's own `--graph` or `--into` needed [another fix](upgrade-fails-a-job-for-its-own-options.md).

**Test.** `GraphInputTest`. Both of its tests failed without the fix.

**Cost.** None.
