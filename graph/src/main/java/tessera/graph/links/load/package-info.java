/**
 * Loading, as steps that the controller's {@code Loader} orders and each {@code WorkerLoad} takes.
 *
 * <ol>
 *   <li>{@code GaugeStep}: workers say how fast they are.
 *   <li>{@code ParseStep}: they read the splits that lie with them, and sample them.
 *   <li>{@code ShuffleStep}: links go to the owners of their sources, who build a bundle of them.
 *   <li>{@code IntroduceStep}: each partition is told, once, which of its pages every bundle's
 *       values are for. Relays learn from the {@code PassingKeys} which values they can combine.
 * </ol>
 *
 * <p>After a fault, {@code SurveyStep} finds what the last two must do again.
 */
package tessera.graph.links.load;
