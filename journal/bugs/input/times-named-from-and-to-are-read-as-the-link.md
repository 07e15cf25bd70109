# Times named from and to are read as the link

Date: 2027-01-10. Status: open.

**Found by** an independent check of the rules for columns. 0.4.0 has it too. `employee,manager,from,to` and `start,end,caller,callee` give a graph of the times. The job prints its choice.

**Cause.** Columns are chosen by their names alone, and `date,subject,from,to` and `id,start,end,name,type` must be read as they are.

**Left to try.** No fix has been tried. The values could tell: times never descend within a record, and two other columns would hold ids of one kind.

**Test.** The case of this name, which is expected to fail.
