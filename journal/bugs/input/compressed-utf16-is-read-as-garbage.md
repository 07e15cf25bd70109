# What is not text was read as text if it was compressed

Date: 2027-01-06. Status: fixed.

A tester of the clients and connectors found it. Only a file's outer bytes were looked at, so UTF-16, Parquet or gzip inside gzip was read
as text (`compressed-utf16-is-read-as-garbage`).

The first bytes after decompression now get the same checks. `CompressedInputTest` shows it. Each compressed file's first block is
decompressed twice; the time was not measured.

Results from such files have garbled ids or words.
