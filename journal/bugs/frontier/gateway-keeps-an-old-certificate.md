# A gateway never took up a renewed certificate

Date: 2027-01-09. Status: fixed.

**Found by** reading the code. Crawlers were shut out when the old certificate expired, and an authority that was removed from `--tls-clients` stayed trusted, until the controller restarted.

**Cause.** The files were read once.

**Fix.** The gateway watches all three, and gives new connections the new ones once a handshake in memory has shown them to be whole. Open connections stay.

**Test.** `FrontierIT.aTakenPortIsRefusedAndTlsAdmitsOnlyKnownClients`, which failed without the fix. **Cost:** three small files are read four times a second.
