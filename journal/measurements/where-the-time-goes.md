# Where the main job's time goes

Date: 2027-01-10. Status: standing.

**The questions.** 8e82dd9b took 678 s for the target without any fault, and its mean worker was idle for 45% of that. One machine shows the same small blocks, but under 20% idle,
since its workers pass bytes through memory and are all equally fast.

1. In which phases do the workers wait, and for what? Do the changes to the load, the rounds and the output gain on real machines what they gain on one?
   The smallest cluster of the target's width answers that: 128 workers of one core with about a quarter of the input, old and new on the same machines.
2. How long does the new build take at the full size, without faults and under the target's? No build has a result under them.
