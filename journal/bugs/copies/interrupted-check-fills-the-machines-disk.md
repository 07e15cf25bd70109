# An interrupted fault check filled the machine's own disk

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the rules for a job's failures, who pressed Ctrl-C during a full-disk scenario. The check's folder then held 66 GB.

**Cause and fix.** The folder was deleted before anyone looked, so this is from the code: the check unmounted the small disk while another thread went on filling its directory. `OwnDisk.fill` now does nothing unless its disk is mounted.

**Test.** None. **Cost:** none. **Affected:** only the check, not Tessera.
