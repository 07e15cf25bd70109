package tessera.core.kernel;

import java.util.Map;

/** What an input table will hold, as a sample of its files shows it. Bytes are for all workers. */
public interface InputEstimate {
  /** Its sizes, under the names that the {@code loaded} event uses. */
  Map<String, Long> counts();

  /** The most that it takes in the workers' local files, which is while it loads. */
  long diskBytes();

  /** How many entries a table that is dense over its keys has. */
  default long keys() {
    return 0;
  }
}
