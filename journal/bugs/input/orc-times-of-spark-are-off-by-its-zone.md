# Spark's times in ORC were off by its JVM's zone

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients. Written in Los Angeles, they were 8 hours early in `--where`, unlike those in Parquet.

**Cause.** Spark stores instants in ORC's type without a zone, which the library reads as the time on the writer's clock.

**Fix.** In a file with Spark's version in its metadata, each stripe's zone gives the instants. Converting the clock's times back would be wrong in the hour that autumn repeats.

**Test.** `OrcTimesTest`. It failed on a first attempt, which overrode a method that the library bypasses. It writes with ORC's library and Spark's key; Spark itself was not run.

**Cost.** Conditions that were written in the writer's local time must now name that zone.
