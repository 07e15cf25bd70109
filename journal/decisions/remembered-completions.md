# A URL remembers completions for a day, and fails sooner than forget

Date: 2027-01-10. Status: standing.

## The problem

A URL kept the last 256 completions that finished or postponed it, however recent they were. [A repeat of an older one](../bugs/frontier/old-repeat-postpones-or-finishes-a-url.md) finished it again.

## Options

| Option | Outcome |
|---|---|
| Keep all | One crawler can grow a row without bound |
| A time in each mark | Half as much again for every fetched URL, and every stored frontier must be converted |
| Note the time when the row fills, and fail for a day from then | A URL that is finished once a day would fail after 256 days |
| **Above 256, note the hour and the number of marks; a day later those may go. Fail at 1,024** | Chosen |

The note takes the upper half of a field whose dates have 32 bits. It is 0 in every row with up to 256 such marks, so those have the same bytes as before, and stored rows need no conversion.
Only the chosen option was built. Noting an ordinary completion took 203 to 210 ns, and 207 to 221 before, in three alternating runs of a loop.

A failure needs 1,024 marks from two periods of 25 hours, so over 500 in one of them. A row takes at most about 10 KiB, where it took 4.
A completion without an id of its own never fails: its repeat is documented to count as new, so it is applied and not remembered.

## What is left

A repeat that is over a day old, and older than 256 other such completions, counts as new. The day is measured by the gateways' clocks.

## Tests

`RepeatedCompletionTest`, of which `noAcknowledgedIdIsForgottenWithinADay` sends random bursts and lulls.
