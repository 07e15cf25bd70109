# A controller's address that the leader did not know stopped every leader

Date: 2027-01-06. Status: fixed.

**Who found it.** An independent check of the promises. It came with [a fix](two-lost-machines-wait-for-old-names.md) that had not been released.

**How it showed.** Each new leader exited, if the stored roster named a controller that was not in its `cluster.properties`. The documents do not allow that, but a984cfef went on.

**The cause.** The leader looked up the machine of every address on the roster, and took -1 for a controller's id.

**The fix.** An unknown address is on no worker's machine.

**The test.** CI runs the case `unknown-controller-address-stops-every-leader`, since it takes real controllers with different settings.

**The cost.** None.
