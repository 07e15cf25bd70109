/**
 * Links while they load: packed into {@code Run}s, dealt out by {@code Bins}, and heaped in {@code
 * Pile}s, whose {@code Blocks} of memory each stage hands on to the next. {@code Footprint} refuses
 * links that would not fit.
 */
package tessera.graph.links.packed;
