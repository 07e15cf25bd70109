package tessera.core.kernel;

import java.util.Map;

/** What an input table will hold, as a sample of its files shows it. Bytes are for all workers. */
public interface InputEstimate {
  /** Its sizes, under the names that the {@code loaded} event uses. */
  Map<String, Long> counts();

  /** What so many workers hold during rounds. */
  long heldBytes(int workers);

  /** What they need while they load it, before any other table exists. */
  default long loadingBytes(int workers) {
    return heldBytes(workers);
  }

  /** How many entries a table that is dense over its keys has. */
  default long keys() {
    return 0;
  }
}
