package tessera.jobs.kmeans;

import java.util.Optional;
import tessera.api.Aggregate;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Kernel;
import tessera.api.Output;
import tessera.api.Tables;

/**
 * Writes {@code centroids.fvecs}. The program writes it if a message can hold it, since a published
 * table then keeps it. Otherwise a kernel does.
 */
final class CentroidFile {
  private static final String NAME = "centroids.fvecs";
  private static final int MOST_PROGRAM_BYTES = 16 << 20;

  private final Output output;
  private final Aggregate<byte[]> content;
  private final Kernel<Codec.Nothing> send;
  private final Optional<Kernel<Codec.Nothing>> stream;

  CentroidFile(Tables tables, CentroidTable table, Output output) {
    this.output = output;
    content = tables.aggregate("fvecs", Codec.BYTES, (only, _) -> only);
    send =
        tables.kernel(
            "send-centroids",
            partition -> {
              if (partition.index() == 0) {
                Centroids all = partition.get(table.all);
                partition.update(content, all.toFvecs(0, all.count()));
              }
            });
    stream = output.location().isEmpty() ? Optional.empty() : Optional.of(streaming(tables, table));
  }

  private static Kernel<Codec.Nothing> streaming(Tables tables, CentroidTable table) {
    Output file = tables.file(NAME);
    return tables.kernel(
        "write-centroids",
        partition -> {
          if (partition.index() == 0) {
            Centroids all = partition.get(table.all);
            for (int index = 0; index < all.count(); index++) {
              byte[] row = all.toFvecs(index, index + 1);
              partition.of(file).add(row, 0, row.length);
            }
          }
        });
  }

  /** Returns what writes the file, or refuses a job whose centroids would have nowhere to go. */
  Runnable writer(Controller controller, int clusters, int dimensions) {
    if (clusters * (dimensions + 1L) * Float.BYTES <= MOST_PROGRAM_BYTES) {
      return () -> {
        controller.pass(send);
        controller.write(output, NAME, controller.get(content).orElseThrow());
      };
    } else if (stream.isEmpty()) {
      throw new BadInputException(
          "a published table keeps at most %d MiB of centroids; add --output DIR for them"
              .formatted(MOST_PROGRAM_BYTES >> 20));
    }
    return () -> controller.pass(stream.orElseThrow());
  }
}
