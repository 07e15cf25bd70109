package tessera.graph.saved;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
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
import tessera.core.step.InputTable;
import tessera.formats.edges.LinkRules;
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
     * Writes the names of ascending ids to a file of that name. Returns {@link
     * GraphManifest.Part#names}.
     */
    byte[] save(String file, PageWriter out, LongStream ids) throws IOException;

    /** Of the names that {@link #save} has written. */
    UnwritableIds unwritable();
  }

  /** What it needs of them otherwise. */
  public interface Numbers {
    Row.Type type();
  }

  /** A file of a saved graph, by its name in the directory. It is opened only if it is needed. */
  public record File(String name, Supplier<PageWriter> out) {}

  @Override
  public Program declare(Tables tables, Options options) {
    options.describe("--weighted", "Checks and scales weights as pagerank --weighted does.");
    options.describe(
        "--keep",
        "Keeps the graph in the cluster, in place of any of this name. Then --output is optional.");
    GraphInput read = GraphInput.from(options, GraphInput.Use.SAVE);
    boolean hasOutput = options.optionalLocation("--output").isPresent();
    boolean grouped = read.edgeOptions().grouping().isPresent();
    GraphInput input =
        read.keptAs(
            options.optionalText("--keep").or(() -> read.keptName().filter(_ -> !hasOutput)));
    if (grouped && !hasOutput && input.kept().target().equals(input.keptName())) {
      throw new BadInputException(
          "--by makes another graph, so give it a name of its own with --keep");
    }
    if (input.vertexCondition().isPresent() && input.kept().target().equals(input.keptName())) {
      throw new BadInputException(
          "--where without --changes drops vertices of the graph itself, so give the result a name of its own with --keep");
    }
    if (input.undirected() || (grouped && hasOutput)) {
      throw new BadInputException(
          "a saved graph holds pages and their links as they are; give --undirected and --by to the"
              + " job that reads it");
    }
    if (!input.edgeOptions().links().shaping().equals(LinkRules.Shaping.NONE)) {
      throw new BadInputException(
          "a saved graph holds pages and their links as they are; give --distinct, --internal-weight and --reverse to the job that reads it");
    }
    Graph graph =
        Graph.declare(
            tables,
            "links",
            options.flag("--weighted") ? input.withRelativeWeights() : input.withWeightsToSave());
    // The graph's own table keeps it, once the program has returned.
    return input.kept().writes() && !hasOutput ? _ -> {} : saveToOutput(tables, graph);
  }

  private static Program saveToOutput(Tables tables, Graph graph) {
    Aggregate<GraphManifest> saved =
        tables.aggregate(
            "saved",
            Codec.ofRecord(GraphManifest.class),
            (some, others) -> GraphManifest.of(0, 0, List.of(some, others)));
    Aggregate<UnwritableIds> unwritable =
        tables.aggregate("unwritable", UnwritableIds.CODEC, UnwritableIds::with);
    Output output = tables.binaryOutput();
    Output rows = tables.output("rows", List.of());
    Output names = tables.output("names", List.of());

    Kernel<Codec.Nothing> save =
        tables.kernel(
            "save",
            partition -> {
              Graph.View own = partition.of(graph);
              if (own.size() > 0) {
                partition.update(
                    saved,
                    save(
                        own,
                        true,
                        () -> verticesOf(own),
                        fileOf(partition, rows),
                        fileOf(partition, names)));
                if (own.ids() instanceof Names ids && !ids.unwritable().problems().isEmpty()) {
                  partition.update(unwritable, ids.unwritable());
                }
              }
            });
    return controller -> {
      controller.pass(save);
      List<GraphManifest> all = List.of(controller.get(saved).orElseThrow());
      GraphManifest manifest =
          GraphManifest.of(graph.vertexCount(controller), graph.edgeCount(controller), all);
      controller.write(output, GraphManifest.FILE, manifest.encode());
      SourceTables sources =
          SourceTables.in(((InputTable.Loads) controller).loadOf(graph).counts());
      if (!sources.ids().isEmpty()) {
        controller.write(output, SourceTables.FILE, sources.toText());
      }
      controller
          .get(unwritable)
          .ifPresent(ids -> controller.write(output, UnwritableIds.FILE, ids.toText()));
    };
  }

  /**
   * Writes one partition's rows, and then its names. Returns a manifest without counts, which has
   * the partition's part unless that is empty.
   *
   * @param named the ascending ids whose names are kept; at least the partition's vertices
   */
  public static GraphManifest save(
      Graph.View own, boolean weighted, Supplier<LongStream> named, File rows, File names) {
    Row.Type type = own.ids() instanceof Numbers ids ? ids.type() : Row.Type.UINT64;
    OptionalLong first = named.get().findFirst();
    if (first.isEmpty()) {
      return new GraphManifest(0, 0, type, List.of());
    }
    try {
      var part =
          new GraphManifest.Part(
              rows.name,
              first.getAsLong(),
              verticesOf(own).reduce(0, (a, b) -> a | b),
              new FrameWriter(rows.out.get(), weighted).write(((Rows) own).rows()),
              own.ids() instanceof Names ids
                  ? ids.save(names.name, names.out.get(), named.get())
                  : new byte[0]);
      return new GraphManifest(0, 0, type, List.of(part));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static LongStream verticesOf(Graph.View own) {
    return IntStream.range(0, own.size()).mapToLong(own::idAt);
  }

  private static File fileOf(Partition partition, Output output) {
    String name =
        output.partPrefix()
            + RoundCommand.digitsOf(partition.index())
            + output.format().extension();
    return new File(name, () -> new PageWriter(streamTo(partition.of(output))));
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
