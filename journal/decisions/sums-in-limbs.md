# Formulas sum their messages limb by limb

Date: 2027-01-09. Status: in use.

## The problem

`iterate` rounded all of a round's messages to one unit, 2^-60 of their total. Counting walks of 14 steps, a ring got 0 in place of 1, because a clique elsewhere in the graph had counts of 10^20.

## Options

| Option | Why not, or why |
|---|---|
| Add doubles | The bits would depend on the order, and so on the cluster and its faults |
| A unit for each target, from a first pass with `max` | A sender would have to know each target's unit, so `sendAlong` could not carry it |
| A second fixed table, for 120 bits | It only moves the limit: the walks pass it in 25 steps |
| An `ExactTotal` for each vertex | 544 bytes a vertex, and an object update for each edge |
| **Send the messages' bits in limbs, until none is left** | Chosen. A limb is a sum of longs, which is exact in any order. Each pass also finds the greatest remainder, which places the next limb, so unused binary places cost nothing |

Only the last was built. A vertex adds its limbs as doubles, from the most significant, so a sum is not always the nearest double.

`sendAlong` multiplies by an edge's weight after the sender's value is fixed, so it cannot carry the limbs of a product. A sum that uses `weight` is therefore computed for each edge, which also makes it the formula as written.

## Cost

Each summed message takes a second table, and all share one more.

Single runs of 30 rounds on 10M generated `web` links, on four cores that other tests shared, so the figures are rough:

| Message | Before | After |
|---|--:|--:|
| `r / out_degree` | 9.8 s | 14.2 s |
| `r * weight / out_weight` | 6.9 s | 29.2 s |
