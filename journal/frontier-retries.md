# Frontier commands that arrive twice, or are answered late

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
  it, by its own monotonic clock. Otherwise it asks again with the same token and twice the grace,
  which renews the same leases. The token also makes a resent lease harmless.

The cost is that leases and politeness delays last up to half a second longer than asked. The
reference server counts whole seconds, and so is up to a second late too.

**Repeated completions.** "Fetch again at once", repeated after another crawler has leased or
finished the URL, would free it. Making dates only ever move later would stop that, but it would also
forbid bringing a fetch forward, which the API allows. Sequence numbers for each gateway would not
cover a crawler that retries through another one. So a URL keeps 32-bit stamps of its last four
completions, and ignores a repeat unless it postpones. The limit is real: a copy that arrives after
four more fetches of that URL counts as new.

**Repeated changes.** A second `DeleteQueue` could remove URLs that were acknowledged after the
first. Each partition keeps the results of its last 16,384 changes by token, in a table.
