/**
 * The table of links: how it is loaded, held and sent along.
 *
 * <p><b>Loading</b> is ordered by {@code Loader}. Workers say how fast they are ({@code GaugeStep},
 * {@code Speeds}) and parse the splits that lie with them ({@code Readers}) into packed {@code
 * Run}s ({@code ParseStep}); each worker is to own its share of the ids, and mostly those that it
 * read ({@code Division}), as one range for each of its partitions ({@code Cut}); links go to the
 * owners of their sources ({@code ShuffleStep}), who sort them by target ({@code BundleBuilder});
 * and each partition is told once which of its pages every sender's values are for ({@code
 * IntroduceStep}). After a fault, {@code SurveyStep} finds what must be done again.
 *
 * <p><b>A worker holds</b> {@code Bundle}s: partitions that it loaded together, its {@code
 * LinkPartition}s, with one {@code Route} for all of their links.
 *
 * <p><b>In a round</b> kernels give each page's slot in a {@code Wave} a value. Each {@code Ferry}
 * then gathers the values that its {@code Strip}s need, a {@code Scan} merges them by target, and
 * the totals travel without their keys, under a {@code Label}.
 *
 * <p><b>A relay</b> makes a {@code Confluence} for each partition from the {@code PassingKeys} of
 * loading. In a round its {@code Weir} merges by them the values that are for the same page.
 */
package tessera.engine.links;
