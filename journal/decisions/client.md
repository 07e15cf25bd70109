# How a client finds the leader

Date: 2027-01-04. Status: standing.

**The problem.** A client must get past a leader that is dead, paused or cut off, and must say truthfully whether
a failed update may have counted (exit status 3).

**Options.** Neither was measured; the choice follows from what each can know.

1. Send the request to one controller after another until one answers. A connection that closes does not tell
   whether it ever opened, so after a single dead controller every refusal would have to be reported as "outcome
   unknown". And a slow checkpoint would send every waiting batch to every controller.
2. Probe all controllers with a request that changes nothing, and send real requests only to one that answered as
   the leader. This costs one more round trip when a connection is new.

We took the second. A request that found no leader was never sent, so its failure is definite. Once any request has
waited 1.5 s the probes start again, and if another controller claims the lead everything unanswered goes there. The
same leader gets a repeat after 2, 4 and then every 8 s.

A refusal speaks only for its own copy. If a call was sent more than once, the client reports an unknown outcome even
when the last copy is refused, because a deposed leader may have saved an earlier one.

**Names.** A job is followed by name, and a stopped job's name can be used again. A `run` that was suspended for long
enough could have reported a later job's success as its own, so it checks the submission before it exits with 0.
