# The customer's cluster

Date: 2027-01-10. Status: standing.

**The question.** The code since 8e82dd9b has run on 128 workers at most. On 500 to 1,000 machines of one core, does it rank 500M links on a fresh cluster in 25 s, and 40B through a death in 180 s?
Does a checkpoint take under half a round, and is the ledger exact through crashes, pauses and cuts? One machine cannot show what that many connections and uneven hosts cost.
