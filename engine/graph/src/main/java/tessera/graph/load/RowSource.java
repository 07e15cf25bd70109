package tessera.graph.load;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import tessera.core.stage.Stage;
import tessera.core.stage.StageRunner;
import tessera.core.stage.Stages;
import tessera.graph.rows.RowOutput;
import tessera.protocol.Placement;

/**
 * The first part of a load: the stages that take an input to rows with numeric ids. The driver has
 * an instance, and so has each worker.
 */
public interface RowSource {
  /** In the driver, in every epoch until the load is recorded. */
  Scanned scan(Stages stages) throws IOException;

  /**
   * In the driver, when a partition of a recorded load is missing: the same stages, which need not
   * have run. Throws {@link tessera.api.BadInputException} if the input has changed.
   */
  List<RowStage> again(Stages stages, byte[] recorded) throws IOException;

  /**
   * In the driver, if ids are URLs: tells every worker the host of each, and returns a hash of
   * that.
   */
  default long distributeHosts(Stages stages) throws IOException {
    throw new IllegalStateException("numbers have no hosts");
  }

  /** In the driver, after {@link #scan}: where the vertices' names are, if they have any. */
  default Optional<Names> names() throws IOException {
    return Optional.empty();
  }

  /**
   * A stage whose results are the names of consecutive ids.
   *
   * @param firstIds by task
   */
  record Names(Stage stage, long[] firstIds) {}

  /**
   * On a worker, once: defines its kinds of stage.
   *
   * @param outputs makes what one {@link tessera.core.stage.Work} writes rows through
   */
  default void define(StageRunner runner, Function<Placement.Machine, RowOutput> outputs) {}

  /**
   * What a scan found.
   *
   * @param recorded whatever {@link #again} needs
   * @param counts for the {@code loaded} event, with the type of the ids
   * @param speeds see {@link Stages#speeds}; empty if none was measured
   */
  record Scanned(List<RowStage> rows, byte[] recorded, Map<String, Long> counts, double[] speeds) {}
}
