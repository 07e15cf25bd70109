# Going back a release failed every job with a jar

Date: 2027-01-06. Status: fixed.

Found by the independent review of 13fc7636, in the case `going-back-a-release-fails-jar-jobs`. That build replaced each job's jar
in the metadata store by its digest, and still called the result stored format 5. Going back to ab46c19e was thus allowed, and
that release took the digest for a jar.

The stored format is now 6, which the earlier builds refuse and leave unchanged. `StoredFormatsTest` holds the format's number to
what is stored. It did not see this change, which gave an old field a new meaning, so such a change still needs a new number by
hand.

The cost is that a cluster which has run this build cannot go back; restore backups that the earlier release made. Jobs that
failed after going back from 13fc7636 kept their checkpoints.
