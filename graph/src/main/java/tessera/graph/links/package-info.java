/**
 * The table of links, and how a round sends values along it. Its parts, from the top down:
 *
 * <ul>
 *   <li>{@code load}: the steps that load links, or bring back lost ones;
 *   <li>{@code share}: who reads which split, and who owns which ids;
 *   <li>{@code bundle}: what a worker holds, and how that is built from what it was sent;
 *   <li>{@code route}: links in the order in which a round scans them;
 *   <li>{@code packed}: the form and the memory that links have while they load;
 *   <li>{@code ids}: counting, numbering and finding unsigned ids.
 * </ul>
 *
 * <p><b>In a round</b> kernels give each page's slot in a {@code Wave} a value. The wave goes
 * through the worker's routes, and the totals travel without their keys, under a {@code Label}. A
 * relay's {@code Weir} merges those that are for the same page.
 */
package tessera.graph.links;
