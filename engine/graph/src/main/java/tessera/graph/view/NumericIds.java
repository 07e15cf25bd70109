package tessera.graph.view;

import java.util.OptionalLong;
import tessera.api.BadInputException;
import tessera.api.DoubleTable;
import tessera.api.Output;
import tessera.api.PublishedInput;
import tessera.api.Row;
import tessera.graph.VertexIds;
import tessera.graph.ids.VertexLines;
import tessera.graph.saved.Import;
import tessera.protocol.rows.KeyList;
import tessera.protocol.rows.TypedLines;

/** Ids that are numbers, which kernels see as their 64 bits and which leave in their own type. */
public record NumericIds(Row.Type type) implements VertexIds, Import.Numbers {
  @Override
  public Output.Lines write(Output.Lines lines, long vertex) {
    if (lines instanceof VertexLines columns) {
      return columns.addVertex(vertex, this);
    }
    return TypedLines.addTo(lines, type, type == Row.Type.INT32 ? Math.toIntExact(vertex) : vertex);
  }

  @Override
  public String format(long vertex) {
    return areSigned() ? Long.toString(vertex) : Long.toUnsignedString(vertex);
  }

  @Override
  public OptionalLong parse(String id) {
    return KeyList.parse(areSigned() ? Row.Type.INT64 : Row.Type.UINT64, id);
  }

  @Override
  public void forEachValue(PublishedInput.View table, DoubleTable.Visitor visitor) {
    if (table.columns().indexOf(Row.Type.TEXT) == 0) {
      throw new BadInputException(
          "the published table has text ids, and this graph has numbers; add --ids text");
    }
    // Such a table's ids from 2^63 have the bits of negative ones.
    boolean unsigned = table.columns().indexOf(Row.Type.UINT64) == 0;
    table.forEach(
        row -> {
          if (row.getLong(0) >= 0 || unsigned != areSigned()) {
            visitor.visit(row.getLong(0), row.getDouble(1));
          }
        });
  }

  @Override
  public boolean areSigned() {
    return !type.isUnsigned();
  }
}
