# A long vector could not be read from another worker

Date: 2027-01-06. Status: fixed.

Found by the independent review of 13fc7636, in the case `long-vector-cannot-be-read-remotely`. The answer to a read held at least
one whole value and had to fit in a frame, so a job with vectors of over six million elements worked on one worker and failed on
two.

Values of over 1 MiB are now read in slices. `LargeValuesTest.aVectorLargerThanAFrameIsReadFromAnyWorker` shows it. The cost, not
measured, is a request for each slice. No earlier result is wrong.
