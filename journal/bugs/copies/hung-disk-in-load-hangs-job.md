# A hung disk held up a load for ever

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `hung-disk-in-load-hangs-job`, `hung-disk-stalls-load`. A job that wrote temporary files waited for one worker as long as its disk hung.

**Cause.** Calls on temporary files had no deadline.

**Fix.** An executor whose disk has answered no such call for 20 s fails its epoch, as for a full disk, and the job goes on without that machine (`WatchedDisk`).

**Test.** `WatchedDiskTest`.

**Cost.** Two atomic counts for each call, which moves up to 128 KiB. Not measured. A stall of over 20 s now costs a recovery. **Affected:** no results or stored data.
