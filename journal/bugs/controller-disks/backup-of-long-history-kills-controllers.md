# The backup of a long history killed the controllers

Date: 2027-01-06. Status: fixed.

Found by the independent review of 13fc7636, in the case `backup-of-long-history-kills-controllers`. A backup's manifest holds the
program's history, which may take 256 MiB, and the leader put it in one reply. Over 64 MiB that threw on the event loop. The
command asked the next leader, which died too. A restore sent the same bytes in one request.

Both now travel in parts of 512 KiB. A new leader has none of the parts, so the client then starts again; a checksum keeps it from
mixing those of two leaders. The leader checks a restored history before it records anything, and records it in pages.
`ServingStateTest.longHistoryIsBackedUpAndRestoredInSmallMessages` shows it, with a restart in either direction.

The protocol has two more requests, and the format of backups is unchanged. The cost in time was not measured. No data was lost,
but such a job had no backup.
