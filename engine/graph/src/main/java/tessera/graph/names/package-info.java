/**
 * Names for vertices: URLs and other text as ids, and the lists of numbered names in Common Crawl's
 * web graphs. A text id's number is its position among all names, in the order of their {@code
 * SortKeys}. They are numbered by a sample sort, in tasks that any worker can repeat.
 *
 * <pre>
 * files  --read--&gt;  runs  --merge by bucket--&gt;  dictionary  --&gt;  kernels spell ids out
 *                     \                           /
 *                      `------ translate --------'  --&gt;  rows of numbers, for the graph's loader
 * </pre>
 *
 * <p>Start at {@link tessera.graph.names.AnyIdGraphTable}, which puts this in front of the graph's
 * one loader. {@code NamedRows} lists the stages, {@code Numbering} plans them, and {@link
 * tessera.graph.names.TextIds} is how kernels read the result. See
 * journal/decisions/names-in-buckets.md.
 */
package tessera.graph.names;
