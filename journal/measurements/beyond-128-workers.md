# Tasks, shortcuts and moves on 144 real machines

Date: 2027-01-08. Status: standing.

**The question.** The load of tasks and the balancer have run on 16 real workers at most, and [shortcuts](../decisions/shortcuts.md), which begin above 128, on none. Do they hold where relays are in use, and what do they cost
beside 05501d78? One machine cannot say, since 144 workers on 32 cores wait for the processor and never for the network or the leader. The answer is needed before 1,000 machines are paid for.

The smallest cluster with relays that keeps them after a death has about 144 one-core workers, three controllers and a head.
