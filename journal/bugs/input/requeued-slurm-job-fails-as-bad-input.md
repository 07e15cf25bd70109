# A Slurm job that was requeued failed as bad input

Date: 2027-01-06. Status: fixed.

**Found** by a tester of the operator's tools, in `requeued-slurm-job-fails-as-bad-input`.

**Cause.** `tessera.sbatch` named the cluster's directory by the job's id, which a requeued job keeps.

**Fix.** It adds a number if that directory exists.

**Test.** `SlurmScriptTest`.

**Cost.** None.

**Affected.** No results or data.
