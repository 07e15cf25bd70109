# The frontier accepted another certificate's key

Date: 2027-01-09. Status: fixed.

**Found by** a tester of 356f5e24, as `frontier-accepts-key-of-another-certificate`. `--detach` exited with 0, and no crawler could connect.

**Cause.** The two files were only parsed.

**Fix.** They must get through a handshake in memory.

**Test.** `FrontierIT.aTakenPortIsRefusedAndTlsAdmitsOnlyKnownClients`. It was not run without the fix; the case was.

**Cost.** None.
