# A gateway that was cut off deleted later URLs

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the clients, as `cut-off-gateway-deletes-later-urls`. A crawler gave up a `DeleteQueue` at one gateway, repeated it at another, and put a URL into the queue.
When the first gateway's path returned, its old call deleted that URL. The other calls that change a queue or a setting could likewise undo later ones.

**Cause.** A gateway went on sending for a call that had ended, and the two gateways' tokens differ.

**Fix.** Nothing is sent for a call that has ended. A copy may already be on its way, so a change also begins by asking how far its partition's changes have come.
If the same thing has been changed since, the change does nothing: the two overlapped, so it counts as made just before the other.

**Test.** `SlowClusterTest.deleteThatWasGivenUpAndRepeatedSparesLaterUrls`.

**Cost.** Deletes and settings take two round trips instead of one, and two receipts. There is a new command, `BeginChange`. Stored data is unchanged.

**Affected.** URLs and settings that followed such a repeat within a minute.
