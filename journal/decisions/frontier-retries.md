# Frontier commands that arrive twice, or are answered late

Date: 2027-01-04. Status: standing.

**Problem.** The client library sends a call again after two seconds of silence, so a copy can arrive
even after its answer. And an answer is held until its round is saved, which in a fault can be longer
than a lease's term. Both were found by reasoning, before any run.

**Late leases.** If a term starts at the owner and the answer takes longer than the term, the URL is
leased again, and two crawlers receive it at almost the same moment. Considered:

- Start the term when the owner learns that the round is saved. An idle frontier runs no rounds, so
  it would learn that only from the next request, and a lease would not expire while nobody asked.
- Drop late answers. Safe, but each recovery would lock the URLs in flight for a whole term, and a
  cluster that is merely slow would hand out nothing.
- Chosen: the owner adds a grace of 500 ms, and the gateway passes on only an answer that came within
  it, by its own monotonic clock. Otherwise it asks again with the same token and [a longer grace](#a-grace-that-only-doubled),
  which renews the same leases. The token also makes a resent lease harmless.

The cost is that leases and politeness delays last up to half a second longer than asked. The
reference server counts whole seconds, and so is up to a second late too. Even so, URLFrontier's own `testUpdates` failed on a
2 s lease that lasted 2.5 s. So for terms under 5 s the gateway now tells the owner once it has passed the URLs on, and the lease ends one term after that.
The message follows the delivery, so the term is still whole, and losing it only leaves the grace. It costs a second round, which longer terms do not pay.
That suite is not published as an artifact. A program that makes the same calls, with the same 2 s wait, got the expected answers from a real cluster ten times out of ten.
Holding the answer until the grace had passed would have added half a second to every such call.

**Repeated completions.** "Fetch again at once", repeated after another crawler has leased or
finished the URL, would free it. Making dates only ever move later would stop that, but it would also
forbid bringing a fetch forward, which the API allows. Sequence numbers for each gateway would not
cover a crawler that retries through another one. So a URL first kept 32-bit stamps of its last four
completions, and ignored a repeat unless it postponed.

That was wrong. An independent check saw 3 of about 280 late repeats undo a later completion, on URLs
with at most three. A repeat that postponed was applied *and stamped again*, so one completion that
the client library resent through an 8 to 10 s recovery filled all four places. The model test had
repeated only completions that were already due, which are never applied twice.

Now a completion takes one place however often it comes. For the limit itself, these were weighed:

- Keep every stamp: exact, but 4 GB a day at the 12,300 completions a second that were measured.
- Keep more stamps: moves the limit, and no more.
- Chosen: a URL also keeps the latest date among the completions that it has forgotten. Any forgotten
  one is at or below that date, and such a completion may not move the URL's date earlier. Stamps stay
  until their date has passed (within 64), so that bound lies in the past, and a crawler that gives the
  present or a later time is not in doubt.

The price is 8 bytes a remembered completion, and that a new request with a long-past date cannot
bring forward a URL that has had more than eight. A forgotten repeat could still
end a lease if the URL's dates had not grown since, so [such stamps now stay](../bugs/frontier/forgotten-completion-ends-a-lease.md).

**Repeated changes.** A second `DeleteQueue` could remove URLs that were acknowledged after the
first. Each partition keeps the results of its last 16,384 changes by token, in a table.

## A repeat and two clocks

The independent check, on machines whose clocks were an hour apart, found 2 of 22,511 leases given twice. A known
repeat was held to be harmless if its date was still ahead, since nobody could then have the URL. But that was judged by
the clock of the controller that carried the repeat, and another with a later clock had leased it. Now the lease itself
is asked: a known repeat with a date never ends one, and only sets when the URL is due if the term runs out. The first
try made every expired lease wait for its URL's stored date; the model test refused that, because an expired lease must
be due at once even when the clock has stepped back.

## Answers that outgrow a round

**Problem.** A round's replies travel in one frame, and more than 48 MiB failed the job. Each partition kept to a share of 12 MiB but
went over by one answer, so 220 of the largest URLs on 4,000 partitions were enough. By the same arithmetic so are a few
full pages of `ListQueues` with long keys in one round, or a renewal whose URLs' metadata has grown. The first was found by reading and then
reproduced, as was a long filter, which became too large a call once it was copied for 4,000 partitions.

- Limit the partitions, or the size of a URL by their number: refuses honest data, and leaves other serving jobs as they were.
- Ask only 40 partitions at a time: 100 rounds for one `GetURLs`, and many crawlers still meet in one round.
- Chosen, in the engine: a round keeps its earliest 40 MiB of replies, and the other calls are sent again, which every
  service must bear anyway. A call that is too large by itself fails alone. The leader also begins no round while it holds 64 MiB of replies for a
  checkpoint; before, only the requests were bounded.
- Chosen, in the frontier, so that one call always fits: a partition looks at a URL before it leases it and never goes over its room. If
  the first does not fit it says what that takes, and the gateway asks again for up to 12 MiB of those. The URL keeps its turn
  meanwhile, or small ones would starve it. Leasing it first and sending it later would have locked all that the gateway then had no room for.

## A grace that only doubled

Among 90 workers on one crowded machine, the independent check saw calls take 2 s, and leases 8 to 10 s. Doubling from 500 ms takes four calls to
get there. After two late answers the grace is now twice the quicker of them, so three calls do, however slow the cluster. Going by the first
alone would need only two, and was tried: but then one call that waits out a recovery adds seconds to a term, which `SlowClusterTest` refuses.
