# Two clusters shared a job's directory in the store

Date: 2027-01-09. Status: fixed.

**Who found it.** A developer, by reading the code.

**How it showed.** One HTTP request was sent to two clusters with one store. When one cancelled its job, the other's copy in the store was gone.

**The cause.** The directory's name was made of the job's name and its `submission`, which an HTTP client chooses.

**The fix.** The name also depends on the cluster's id. Jobs from before keep their directories.

**The test.** The case of this name, which failed without the fix.

**The cost.** A job's record has one more number.
