# A starting worker with the only copy exited with 0

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the core. A worker that held a table's only copy was started again, and got SIGTERM while the script `tessera` still ran. Its status of 0 said that the disk could be given back.

**Cause.** The script answered the signal itself, as if a worker that has yet to start held nothing.

**Fix.** The script tells the JVM, which applies the one rule for a worker that has not joined.

**Test.** The case of this name. **Cost:** such a worker exits only once its JVM has started.
