# Long URLs of one host failed an ordered frontier

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the frontier, on 0.4.0. With `--order-by`, one `GetURLs` failed the job if a host had 33,000 URLs of 8,000 characters, and did so again after each `resume`.

**Cause.** A round looked up the ranks of 32,768 URLs at once, whatever their length. By reading, a lease also passed over any number of URLs that had been completed without one, and kept their pages.

**Fix.** The lookups have a budget in bytes. A lease passes over 16,384 URLs at most, and has the gateway ask again.

**Test.** The case of this name, and `SmallMemoryTest.noRoundPassesOverAllThatWasCompletedWithoutALease`.

**Cost.** A queue of URLs of over 128 characters takes more rounds to be in exact order. **Affected:** no result.
