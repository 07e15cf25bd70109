# Nothing could be saved where a file system has large blocks

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it. The JDK refuses a direct write that is not aligned to the file system's block size, which NFS
reports as 1 MiB. No file of 512 KiB could be written there, so backups failed and no checkpoint was saved
(`large-block-file-system-saves-nothing`).

`DirectWriter` now checks the block size, as temporary files already did, and otherwise writes through the page cache. `DirectWriterTest`
shows it, and was seen to fail without the check. Each large file costs one more look-up of its file system. Nothing that was reported as saved is affected.
