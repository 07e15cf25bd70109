# A gateway that was cut off did not learn that its crawler had left

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading [the earlier fix](cut-off-gateway-deletes-later-urls.md). A gateway's whole machine is cut off, so a crawler cancels its `DeleteQueue`, repeats it elsewhere and stores a URL.
If the path to the cluster returns before the cancellation arrives, the old call begins only then, and deletes that URL. Settings could likewise undo later ones.

Two more forms of the mistake turned up. A late copy of a `PutURLs` item, even of an acknowledged one, brought its URL back after a delete; a late completion could so finish a URL that had been discovered anew.
And a late change was made if 16,384 others had pushed out the receipt of its repeat.

**Cause.** The gateway took "no cancellation has arrived" for "the crawler still waits". A delete forgets the completions by which a repeat is known.

**Fix.** Once a change has begun, the gateway pings the crawler over HTTP/2, and goes on only if the call is still open when the answer comes. Any repeat then follows the beginning, and so overtakes the change.
An item carries how far its partition's changes had come before its stream last answered a ping. If its queue has been deleted since, the partition defers it, and the gateway pings and sends it again.
A change that is older than all receipts fails with `UNAVAILABLE`.

**Tests.** `CutOffGatewayTest`.

**Cost.** A delete or a setting takes a round trip to the crawler. A stream's first items for a queue that was deleted take that and a second round, as do its first for a partition that has had over 16,384 changes.
Items wait for as long as their queue is deleted anew in every round. None of this was measured. The command `Put` and two answers are new or changed; stored data is not.

**Other requests.** A late lease, extension or notice of delivery only keeps URLs leased for longer. The Java and Python clients name the submission, version or id in every change, so a late copy cannot reach a later job or table.
An HTTP update that names none [is checked by the age of its connection](../clients/delayed-http-request-reaches-a-later-job.md).

**Affected.** URLs and settings that followed a repeated call, or a delete, within a minute of a cut in the network.
