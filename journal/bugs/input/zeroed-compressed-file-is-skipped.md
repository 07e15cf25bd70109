# A zeroed compressed file was taken for empty, or for one bad record

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it. A file without a known magic number was read as text whatever its name, and in Hadoop's framing
zeros are empty blocks (`zeroed-compressed-file-is-skipped`).

A file that is named as compressed or Parquet must now begin as one, or else with 4 KiB of text, as a download does that was unpacked on the
way. Hadoop's framing may not have 512 bytes of zeros in a row, or be nothing but several empty blocks. `CompressedInputTest` shows it. The
cost is that several empty Hadoop files that were joined into one are refused.

Results lack the records of such a file if it was named `.snappy` or `.lz4`, or if the job had `--max-bad-records` or read whole lines.
