# Copies were left on one machine or in one rack

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found both: `rack-label-puts-copies-on-one-machine` and `rack-outage-leaves-copies-in-one-rack`. With `--rack`, all three copies could go to the workers of one machine. After a rack's outage, they stayed in the other rack for good.

**Cause.** A label took the place of the host in placement. Repair looked only at the number of copies. A rack with few workers was also missing from some fixed groups of holders.

**Fix.** Placement uses every rack before it repeats one, and then every machine, for copies, stripes, spares and repairs. A writer whose group lacks a rack or machine looks beyond it. Repair copies a file again once it could have lain on more racks or machines for 10 s.

**Tests.** `ReplicaSetTest.rackLabelDoesNotPutTwoCopiesOrStripesOnOneMachine` and `everyFileHasACopyInARackThatIsTooSmallToBeInEveryGroup`; `CopiesTest.copiesAreSpreadAgainWhenARackReturns`.

**Cost.** Files are copied once more when a rack returns. With two or three racks, each holds a copy of every file, however few workers it has. Not measured.

**Earlier data.** Crowded files are spread out when this build starts.
