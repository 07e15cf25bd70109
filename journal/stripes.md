# Making a checkpoint cheaper

**The problem.** At 67M links a machine a checkpoint is 23 MB a machine. With three copies it took one to two rounds
from barrier to record, and made the round beside it over twice as long. The aim is half a round.

**What was built.** The writer keeps its piece whole, and sends four stripes and their exclusive or to five others:
1.25 times its bytes in place of 2. Two lost disks either spare the writer's, or take at most one of the five. On eight
one-core VMs a checkpoint went from 1.43 s to 0.83 s (one run each).
