# An HDFS file that was never closed was read in part

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it. The NameNode lists the length at a file's first sync, and learns the true one when the file is
closed. Only the listed bytes were read (`hdfs-unclosed-file-is-read-in-part`).

An input with a file under construction is now refused, and the message says how to close it. `HdfsIT` shows it. There is no cost.

Results lack the later records of such a file, and may have one that is cut short.
