package tessera.graph.kept;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.api.Column;
import tessera.api.Output;
import tessera.api.Row;
import tessera.core.kernel.kept.KeepStep;
import tessera.core.kernel.kept.Keeper;
import tessera.core.kernel.view.KernelRun;
import tessera.core.step.TaskThread;
import tessera.core.table.dense.DenseKeys;
import tessera.graph.GraphColumn;
import tessera.graph.VertexIds;
import tessera.graph.ids.VertexLines;
import tessera.protocol.rows.TypedLines;

/**
 * Turns a job's main output into columns of its kept graph. They stay in memory until the program
 * has returned.
 */
final class ColumnKeeper implements Keeper {
  private static final Map<Row.Type, Column.Type> BY_ROW_TYPE = new EnumMap<>(Row.Type.class);

  static {
    for (Row.Type type : Row.Type.values()) {
      BY_ROW_TYPE.put(type, Column.Type.valueOf(type.name()));
    }
  }

  /** What one partition has written. Its first line settles the types. */
  private static final class Written {
    final List<Column.Type> types = new ArrayList<>();
    final List<long[]> values = new ArrayList<>();
    final BitSet hasLine = new BitSet();
    List<String> names = List.of();
  }

  private final KeptGraphTable.Attached graph;
  private final Map<Integer, Written> byPartition = new ConcurrentSkipListMap<>();

  ColumnKeeper(KeptGraphTable.Attached graph) {
    this.graph = graph;
  }

  @Override
  public Lines lines(KernelRun run, List<Column> declared, Optional<TypedLines> others) {
    return new ColumnLines(run, declared, others.orElse(null));
  }

  @Override
  public void takeOver(Keeper earlier) {
    byPartition.putAll(((ColumnKeeper) earlier).byPartition);
  }

  @Override
  public Map<String, String> pieces() {
    KeepStep.Pieces all = new KeepStep.Pieces(Map.of());
    for (Written written : byPartition.values()) {
      Map<String, String> types = new TreeMap<>();
      written.names.forEach(
          name -> types.put(name, ColumnParts.nameOf(written.types.get(types.size()))));
      all = all.with(new KeepStep.Pieces(types));
    }
    return all.types();
  }

  @Override
  public byte[] write(String piece, String type, int partition, TaskThread thread, Segments part)
      throws IOException {
    DenseKeys vertices = graph.verticesOf(partition);
    Written written = byPartition.getOrDefault(partition, new Written());
    long[] values =
        written.names.isEmpty()
            ? new long[vertices.count()]
            : written.values.get(written.names.indexOf(piece));
    Column.Type kind = ColumnParts.typeOf(type);
    long none = kind == Column.Type.DOUBLE ? Double.doubleToLongBits(Double.NaN) : -1;
    for (int index = written.hasLine.nextClearBit(0);
        index < values.length;
        index = written.hasLine.nextClearBit(index + 1)) {
      values[index] = kind == Column.Type.ID ? vertices.id(index) : none;
    }
    if (!graph.isSubgraph()) {
      return ColumnParts.write(asSaved(values, kind), /* lasting= */ true, vertices, part);
    }
    ColumnParts.Values withOthers =
        ids -> {
          int[] indexes = new int[ids.length];
          vertices.indexesOf(ids, ids.length, indexes);
          long[] all = new long[ids.length];
          Arrays.setAll(
              all,
              at ->
                  indexes[at] >= 0 ? values[indexes[at]] : kind == Column.Type.ID ? ids[at] : none);
          return asSaved(all, kind);
        };
    return ColumnParts.writeAll(graph, partition, withOthers, thread, part);
  }

  private long[] asSaved(long[] values, Column.Type kind) throws IOException {
    if (kind == Column.Type.ID && graph.renumbering.isPresent()) {
      // Without changes, the load has numbered just the kept vertices, so an id is a position.
      graph.source().order.toIds(values);
    }
    return values;
  }

  private final class ColumnLines extends Lines implements VertexLines {
    private final KernelRun run;
    private final List<Column> declared;
    private final @Nullable TypedLines others;
    private final DenseKeys vertices;
    private final Written written;
    private int index = -1;
    private int fields;
    private long lines;

    ColumnLines(KernelRun run, List<Column> declared, @Nullable TypedLines others) {
      this.run = run;
      this.declared = declared;
      this.others = others;
      vertices = graph.verticesOf(run.partition());
      written = byPartition.computeIfAbsent(run.partition(), _ -> new Written());
    }

    @Override
    public Output.Lines addVertex(long vertex, VertexIds ids) {
      addField(Column.Type.ID, vertex);
      if (others != null) {
        ids.write(others, vertex);
      }
      return this;
    }

    @Override
    public void addNumber(Row.Type type, long bits) {
      addField(Objects.requireNonNull(BY_ROW_TYPE.get(type)), bits);
      if (others != null) {
        others.addNumber(type, bits);
      }
    }

    @Override
    public void addText(byte[] utf8, int offset, int length) {
      throw refuse("a column holds numbers or vertices, and this job writes text");
    }

    private void addField(Column.Type type, long bits) {
      run.beginEffect();
      int column = fields++ - 1;
      if (column < 0) {
        begin(type, bits);
        return;
      }
      if (written.names.isEmpty()) {
        written.types.add(type);
        written.values.add(new long[vertices.count()]);
      } else if (column >= written.types.size() || written.types.get(column) != type) {
        throw refuseOtherTypes();
      }
      written.values.get(column)[index] = bits;
    }

    private void begin(Column.Type type, long vertex) {
      index =
          index + 1 < vertices.count() && vertices.id(index + 1) == vertex
              ? index + 1
              : vertices.indexOf(vertex);
      if (type == Column.Type.DOUBLE || index < 0) {
        throw refuse("each line must begin with a vertex of the partition that writes it");
      } else if (written.hasLine.get(index)) {
        throw refuse(
            "a vertex has one value in a column, and this job writes several lines for one");
      }
      written.hasLine.set(index);
    }

    @Override
    public void endLine() {
      run.checkRunning();
      if (written.names.isEmpty()) {
        written.names = namesFor(fields - 1);
      } else if (fields - 1 != written.types.size()) {
        throw refuseOtherTypes();
      }
      fields = 0;
      lines++;
      if (others != null) {
        others.endLine();
      }
    }

    private List<String> namesFor(int values) {
      List<String> given = graph.input.kept().into();
      if (given.size() == values) {
        return given;
      } else if (given.size() > 1 || values < 1) {
        throw refuse(
            "it names %d columns, and this job writes %d values for a vertex"
                .formatted(given.size(), Math.max(0, values)));
      }
      List<String> names = Keeper.namesOfFields(given.getFirst(), declared, values);
      try {
        GraphColumn.requireUnreserved(names);
      } catch (BadInputException e) {
        throw run.fail(e);
      }
      return names;
    }

    @Override
    public long finish() {
      if (fields > 0) {
        endLine();
      }
      return lines;
    }

    @Override
    protected RuntimeException refused(RuntimeException cause) {
      return run.fail(cause);
    }

    private RuntimeException refuseOtherTypes() {
      return refuse(
          "every line needs values of the same types, and the first had " + written.types);
    }

    private RuntimeException refuse(String why) {
      return run.fail(new BadInputException("--into: " + why));
    }
  }
}
