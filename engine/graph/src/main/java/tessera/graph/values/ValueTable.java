package tessera.graph.values;

import java.io.IOException;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import tessera.api.BadInputException;
import tessera.api.DoubleTable;
import tessera.api.FileInput;
import tessera.core.input.LocalFiles;
import tessera.core.input.Split;
import tessera.core.stage.OwnedSplits;
import tessera.core.step.TaskThread;
import tessera.core.table.OwnedTables;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.graph.VertexIds;
import tessera.graph.VertexValues;
import tessera.graph.ids.Bits;
import tessera.graph.names.TextIds;
import tessera.protocol.Failure;
import tessera.protocol.Placement;

/** An earlier job's results, or a list of ids. */
public final class ValueTable extends UnreadSplits {
  private static final Pattern SET = Pattern.compile("(?i)(?<=/)set=[^/]*(?=/)");

  private final VertexValues values;

  public ValueTable(VertexValues values, EdgeReader source, LocalFiles files) {
    super(values.name(), FileInput.of(values.location()), source, files);
    this.values = values;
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
        for (OwnedSplits.Held<Split> held : splits.of(partition)) {
          try {
            if (ids instanceof TextIds text) {
              text.readValues(source, held.split(), columns, visitor);
            } else {
              EdgeReader.Sink sink = numbersTo(visitor, columns, ids.areSigned(), thread);
              held.verify(source.read(held.split(), columns, sink).checksum());
            }
          } catch (IOException e) {
            // Placed, so that it counts as a fault of storage and not as a bug in the kernel.
            throw new Failure.At("reading " + held.split().location(), e);
          }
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
