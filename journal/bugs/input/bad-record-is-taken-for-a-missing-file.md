# A bad record was taken for a missing file, and a wrong path for an outage

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. A job was tried several times if a bad record contained ": no such file", and waited for 30 minutes on "Not a directory".

**Cause.** `Symptom` looked for its phrases anywhere in an error, and knew too few of the errors that a path can have.

**Fix.** The phrases must begin or end the error, where a record's text never is. "Not a directory", "Is a directory" and a loop of links are definite answers, like a missing file.

**Test.** `JobFateTest`: `textOfABadRecordIsNoSymptom` and `pathThatCannotBeFollowedIsNoOutage`.

**Cost.** None. **Affected:** no results or stored data.
