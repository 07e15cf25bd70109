# A kept part no longer matched the kernel's other output

Date: 2027-01-06. Status: fixed.

Found by the independent review of 13fc7636, in the case `kept-part-misaligns-two-outputs`. After a fault, a worker kept a
finished part if its kernel gave the same lines in any order. The kernel's second file was written in the new order, so line 7 of
one no longer belonged to line 7 of the other. Line numbers or offsets that the kernel sent to a table, and binary files, had the
same flaw.

The order now counts, unless nothing else can depend on it: the job has one output, which is not binary, and the kernel only read
mutable tables and wrote lines. Three tests in `KeptPartsTest`, such as `linesKeepTheirOrderIfTheJobHasAnotherOutput`, show it.
Making the order always count kept 5 parts of 120 in the simulator, in place of 117.

The cost, not measured, is that other jobs write more parts again after a fault during their output, if they visit a hashed table.
Earlier outputs may be misaligned if the job relied on the order of lines and an event of its run has `kept_parts`.
