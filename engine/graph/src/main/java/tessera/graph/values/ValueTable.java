package tessera.graph.values;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import tessera.api.BadInputException;
import tessera.api.DoubleTable;
import tessera.api.FileInput;
import tessera.core.input.LocalFiles;
import tessera.core.input.Split;
import tessera.core.job.Declarations;
import tessera.core.spi.FileStore;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.table.OwnedTables;
import tessera.formats.Storage;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.VertexIds;
import tessera.graph.VertexValues;
import tessera.graph.ids.Bits;
import tessera.graph.input.ListedIds;
import tessera.graph.names.TextIds;
import tessera.protocol.Failure;
import tessera.protocol.Fault;
import tessera.protocol.Placement;

/** An earlier job's results, or a list of ids. */
public final class ValueTable extends UnreadSplits {
  private static final Pattern SET = Pattern.compile("(?i)(?<=/)set=[^/]*(?=/)");

  /** In place of a checksum. No {@code int} has this value. */
  private static final long UNREADABLE = Long.MAX_VALUE;

  private final VertexValues values;

  private final Optional<ListBinding> binding;

  /** For values that cannot have changed unnoticed. */
  public ValueTable(VertexValues values, EdgeReader source, LocalFiles files) {
    super(
        values.name(), FileInput.of(values.location()), source, Optional.empty(), List.of(), files);
    this.values = values;
    binding = Optional.empty();
  }

  /** For values in files, which may be read with the ids of any of the job's graphs. */
  public ValueTable(VertexValues values, Declarations job, FileStore store, LocalFiles files) {
    super(
        values.name(),
        FileInput.of(values.location()),
        Storage.links(store),
        Optional.of(store),
        readingsOf(values, job, store),
        files);
    this.values = values;
    binding = Optional.of(new ListBinding(values, job, store));
  }

  @Override
  List<Split> bind(Steps steps, FileInput files, List<Split> listed) throws IOException {
    return binding.isPresent() ? binding.get().apply(steps, files, listed) : listed;
  }

  /** What kernels may ask a record for. */
  public static List<Columns> columnsOf(VertexValues values) {
    return values.idsOnly() ? List.of(Columns.IDS, Columns.WEIGHTED_IDS) : List.of(Columns.VALUES);
  }

  public static List<GraphInput> graphsOf(Declarations job) {
    return job.allInputs().stream()
        .filter(Graph.class::isInstance)
        .map(graph -> ((Graph) graph).input())
        .toList();
  }

  /**
   * Throws the error unless it is about the content, which every later read would find wrong too.
   */
  public static void requireOfContent(BadInputException error, Split split, FileStore store)
      throws IOException {
    boolean unchanged =
        store
            .describe(split.location())
            .filter(file -> file.version().equals(split.version()))
            .isPresent();
    if (!unchanged || !(Fault.of(error) instanceof Fault.OfJob)) {
      throw error;
    }
  }

  private static List<Reading> readingsOf(VertexValues values, Declarations job, FileStore store) {
    EdgeReader reader = Storage.links(store);
    List<Reading> all = new ArrayList<>();
    for (Columns columns : columnsOf(values)) {
      all.add(
          (split, thread) ->
              reader.read(split, columns, (_, _, _, _) -> thread.checkAborted()).checksum());
      Reading text =
          (split, thread) -> reader.readText(split, columns, _ -> thread.checkAborted()).checksum();
      if (columns == Columns.VALUES) {
        all.add(text);
      } else {
        for (GraphInput graph : graphsOf(job)) {
          all.add(
              (split, thread) ->
                  text.checksumOf(new ListedIds(graph, store).withSyntax(split), thread));
        }
      }
    }
    return all.stream().map(reading -> orUnreadable(reading, store)).toList();
  }

  /** The error is left to a kernel that does read the split in this way. */
  private static Reading orUnreadable(Reading reading, FileStore store) {
    return (split, thread) -> {
      try {
        return reading.checksumOf(split, thread);
      } catch (BadInputException e) {
        requireOfContent(e, split, store);
        return UNREADABLE;
      }
    };
  }

  @Override
  void check(List<Split> listed) {
    List<String> sets =
        listed.stream()
            .flatMap(
                split ->
                    SET
                        .matcher(split.location())
                        .results()
                        .map(MatchResult::group)
                        .reduce((_, inner) -> inner)
                        .stream())
            .distinct()
            .limit(2)
            .toList();
    if (values.idsOnly() && sets.size() > 1) {
      throw new BadInputException(
          "%s: %s would be read as one list; name one of them, or write each set's name in rows of set, id and weight"
              .formatted(values.location(), String.join(" and ", sets)));
    }
  }

  @Override
  public Views attach(OwnedTables tables, Placement placement, int worker) {
    return run -> view(run.partition(), run.thread());
  }

  private VertexValues.View view(int partition, TaskThread thread) {
    return new VertexValues.View() {
      @Override
      public void forEach(VertexIds ids, DoubleTable.Visitor visitor) {
        if (values.idsOnly()) {
          read(Columns.IDS, ids, (id, hash, _) -> visitor.visit(id, (double) hash));
        } else {
          read(Columns.VALUES, ids, (id, _, value) -> visitor.visit(id, value));
        }
      }

      @Override
      public void forEachWeighted(VertexIds ids, VertexValues.WeightedVisitor visitor) {
        read(Columns.WEIGHTED_IDS, ids, visitor);
      }

      private void read(Columns columns, VertexIds ids, VertexValues.WeightedVisitor visitor) {
        List<Integer> checksums = new ArrayList<>();
        for (Split split : splitsOf(partition)) {
          try {
            if (ids instanceof TextIds text) {
              checksums.add(text.readValues(source, split, columns, visitor));
            } else {
              EdgeReader.Sink sink = numbersTo(visitor, columns, ids.areSigned(), thread);
              checksums.add(source.read(split, columns, sink).checksum());
            }
          } catch (IOException e) {
            // Placed, so that it counts as a fault of storage and not as a bug in the kernel.
            throw new Failure.At("reading " + split.location(), e);
          }
        }
        if (columnsOf(values).contains(columns)) {
          verify(partition, checksums);
        }
      }
    };
  }

  private static EdgeReader.Sink numbersTo(
      VertexValues.WeightedVisitor visitor, Columns columns, boolean signed, TaskThread thread) {
    return (ids, signs, numbers, count) -> {
      thread.checkAborted();
      for (int i = 0; i < count; i++) {
        boolean fits = ids[i] >= 0 || (signs[i] < 0) == signed;
        if (fits || columns != Columns.VALUES) {
          long hash = Bits.fold(0, ids[i]) >>> 11;
          visitor.visit(ids[i], fits ? hash : ~hash, numbers[i]);
        }
      }
    };
  }
}
