/**
 * The dictionary behind {@code --ids text}: it numbers a graph's names from 0, in front of the
 * numeric loader, and gives the names back for output.
 *
 * <p>A <em>name</em> is an id as the input spells it. Its <em>key</em> is the same bytes with a
 * URL's host reversed ({@code SortKeys}), and its <em>id</em> is the position of that key among all
 * keys, so ids depend on nothing but the set of names. Keys are range-partitioned into
 * <em>shards</em>. {@code DictionaryLoader} describes the protocol, and is the place to start.
 */
package tessera.graph.dictionary;
