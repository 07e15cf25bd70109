# A serving job read its saved JSON otherwise than the file

Date: 2027-01-09. Status: fixed. No release had it.

**Found by** an independent check of the fixes to inputs. In a serving job `Fields.getId` gave `2.0` for the id 2, and a record that left out an optional last member failed the job.

**Cause.** The saved form kept neither that a text was a number of JSON, nor that a member was left out.

**Fix.** `SavedBatches` has a mark for each. The earlier marks keep their meaning.

**Test.** The case of this name.

**Cost.** None.
