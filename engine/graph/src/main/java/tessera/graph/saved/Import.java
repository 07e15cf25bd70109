package tessera.graph.saved;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.api.Aggregate;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Program;
import tessera.api.Row;
import tessera.api.Tables;
import tessera.core.job.RoundCommand;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.rows.RowCursor;
import tessera.protocol.encoding.ByteWriter;

/**
 * The job that saves a graph. It loads its input as any graph job does, with changes and removals,
 * and each partition then writes its rows and its names as parts of the job's output.
 */
public final class Import implements Job {
  private static final int FIELD_BYTES = 16 << 10;

  /** What this job needs of a {@link Graph.View}, beyond what other jobs get. */
  public interface Rows {
    RowCursor rows() throws IOException;
  }

  /** What it needs of {@link Graph.View#ids}, if vertices have names. */
  public interface Names {
    /**
     * Writes the partition's names to a file of that name. Returns {@link
     * GraphManifest.Part#names}.
     */
    byte[] save(String file, OutputStream out) throws IOException;
  }

  /** What it needs of them otherwise. */
  public interface Numbers {
    Row.Type type();
  }

  private record Saved(Row.Type idType, List<GraphManifest.Part> parts) {
    Saved with(Saved other) {
      return new Saved(
          idType,
          Stream.concat(parts.stream(), other.parts.stream())
              .sorted(Comparator.comparing(GraphManifest.Part::firstId, Long::compareUnsigned))
              .toList());
    }
  }

  @Override
  public Program declare(Tables tables, Options options) {
    options.describe("--weighted", "Checks and scales weights as pagerank --weighted does.");
    GraphInput input = GraphInput.from(options, GraphInput.Use.SAVE);
    if (input.undirected() || input.edgeOptions().grouping().isPresent()) {
      throw new BadInputException(
          "a saved graph holds pages and their links as they are; give --undirected and --by to the"
              + " job that reads it");
    }
    Graph graph =
        Graph.declare(
            tables,
            "links",
            options.flag("--weighted") ? input.withRelativeWeights() : input.withWeightsToSave());
    Aggregate<Saved> saved = tables.aggregate("saved", Codec.ofRecord(Saved.class), Saved::with);
    Output output = tables.binaryOutput();
    Output rows = tables.output("rows", List.of());
    Output names = tables.output("names", List.of());

    Kernel<Codec.Nothing> save =
        tables.kernel(
            "save",
            partition -> {
              Graph.View own = partition.of(graph);
              if (own.size() > 0) {
                Row.Type type = own.ids() instanceof Numbers ids ? ids.type() : Row.Type.UINT64;
                partition.update(
                    saved, new Saved(type, List.of(save(partition, own, rows, names))));
              }
            });
    return controller -> {
      controller.pass(save);
      Saved all = controller.get(saved).orElseThrow();
      GraphManifest manifest =
          new GraphManifest(
              graph.vertexCount(controller), graph.edgeCount(controller), all.idType, all.parts);
      controller.write(output, GraphManifest.FILE, manifest.encode());
    };
  }

  private static GraphManifest.Part save(
      Partition partition, Graph.View own, Output rows, Output names) {
    try {
      return new GraphManifest.Part(
          fileName(partition, rows),
          own.idAt(0),
          IntStream.range(0, own.size()).mapToLong(own::idAt).reduce(0, (a, b) -> a | b),
          new FrameWriter(streamTo(partition.of(rows))).write(((Rows) own).rows()),
          own.ids() instanceof Names ids
              ? ids.save(fileName(partition, names), streamTo(partition.of(names)))
              : new byte[0]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String fileName(Partition partition, Output output) {
    return output.partPrefix()
        + RoundCommand.digitsOf(partition.index())
        + output.format().extension();
  }

  /** The whole file is one line, of short fields. */
  private static OutputStream streamTo(Output.Lines part) {
    return ByteWriter.streamTo(
        (bytes, offset, length) -> {
          for (int done = 0; done < length; done += FIELD_BYTES) {
            part.add(bytes, offset + done, Math.min(FIELD_BYTES, length - done));
          }
        });
  }
}
