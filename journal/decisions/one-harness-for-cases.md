# The cases share one harness

Date: 2027-01-10. Status: standing.

## The problem

The 210 cases in Python used six harnesses and two stand-ins for S3, and many had copies of their own. Each had its own scratch directory, verdict, ports and commands.
One could give a port twice, and ended with 1, "the bug showed", for any exception.

## The decision

`verification/cases/lib` has each part once. The cases and their library are 2,300 lines shorter.

The old harnesses differed in ways that affect a verdict, so these are options, and each case kept its own: the time for a command, whether a command that hangs
is a result or leaves the case undecided, the step of a wait, whether workers have addresses of their own, and whether a kill reaches a node's children.
One default for each would have been shorter, but a command that hangs could then pass for a refusal.

These became the same for all: an exception leaves a case undecided, a probe of the status takes 20 s at most, and S3 runs in the case's process and honours `If-Match`.

## The check

Every converted case ran, and ended as expected. Three did so only after failing their set-up on an overloaded machine: `drain-waits-for-a-store-that-is-down`, and
the two of YARN that give a NodeManager a fixed 10 s to register. Of six fixed cases that were run against 13fc7636, four showed their bug, and two held.
