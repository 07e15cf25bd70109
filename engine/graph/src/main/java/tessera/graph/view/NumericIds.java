package tessera.graph.view;

import java.math.BigDecimal;
import java.util.OptionalLong;
import java.util.regex.Pattern;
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
  /** As pandas or Java writes it. A spreadsheet's {@code 1.23457E+11} has lost digits. */
  private static final Pattern FLOAT = Pattern.compile("-?\\d{1,16}\\.(0+|\\d+E\\d\\d?)");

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
    return KeyList.parse(areSigned() ? Row.Type.INT64 : Row.Type.UINT64, withoutPoint(id));
  }

  /** A float is an id if it is a whole number that surely has all its digits. */
  private static String withoutPoint(String id) {
    return id.contains(".")
            && FLOAT.matcher(id).matches()
            && Math.abs(Double.parseDouble(id)) < 0x1p53
        ? new BigDecimal(id).stripTrailingZeros().toPlainString()
        : id;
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
