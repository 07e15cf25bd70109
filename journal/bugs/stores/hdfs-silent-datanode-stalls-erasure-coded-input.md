# A silent DataNode stalled erasure-coded input again and again

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it. Suspects are avoided by putting their copies last, but an erasure-coded block has each part
once. So every file waited a minute for the silent DataNode (`hdfs-silent-datanode-stalls-erasure-coded-input`).

Parts on suspects are now hidden from Hadoop's client as long as the others suffice, and it computes them. `SavedCopiesTest` shows it. That
costs the decoding while a DataNode is a suspect. No result was affected.
