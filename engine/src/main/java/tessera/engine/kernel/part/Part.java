package tessera.engine.kernel.part;

import java.io.Closeable;
import java.io.IOException;
import java.util.Optional;
import tessera.api.Output;

/**
 * A partition's output file for one round, which exists only if a line is written. Closing it
 * abandons the file unless it was committed.
 */
sealed interface Part extends Output.Lines, Closeable permits ComparedPart, PartLines, PartRows {
  /** Makes the file durable, and says whether there is one. */
  boolean commit();

  /** What the store threw, even if the kernel caught that and threw something else, or nothing. */
  Optional<IOException> failure();
}
