# A job that caught an error went on to a wrong answer

Date: 2027-01-06. Status: fixed.

Found by the independent review of 13fc7636, in the cases `caught-exact-sum-overflow-gives-wrong-sum` and
`caught-line-break-garbles-output`. Some violations were only thrown into the job's code. A program that caught the overflow of an
exact sum went on with the wrapped sum, and a kernel that caught a refused field joined half a line to the next.

Whatever a round throws now ends the epoch at once, and the program unwinds; so does a replay that diverges. A kernel's run
remembers any field that an output refused (a line break, a null, a range beyond its array, a type unlike the first line's in
Parquet) and any update that an aggregate refused, and an exact sum remembers a value that it refused. The round then fails.
`CaughtErrorsTest` shows these.

A job that used to skip such values by catching the exception now fails, as the Javadoc always said. Its earlier results may hold
wrapped sums or joined lines.
