package tessera.graph.view;

import java.util.OptionalLong;
import tessera.api.BadInputException;
import tessera.api.DoubleTable;
import tessera.api.Output;
import tessera.api.PublishedInput;
import tessera.api.Row;
import tessera.formats.edges.IdType;
import tessera.graph.VertexIds;
import tessera.graph.saved.Import;

/** Ids that are numbers, which kernels see as their 64 bits and which leave in their own type. */
record NumericIds(IdType type) implements VertexIds, Import.Numbers {
  @Override
  public Output.Lines write(Output.Lines lines, long vertex) {
    return switch (type) {
      case INT32 -> lines.addInt32(Math.toIntExact(vertex));
      case UINT32 -> lines.addUnsignedInt32((int) vertex);
      case INT64 -> lines.add(vertex);
      case UINT64 -> lines.addUnsigned(vertex);
    };
  }

  @Override
  public String format(long vertex) {
    return areSigned() ? Long.toString(vertex) : Long.toUnsignedString(vertex);
  }

  @Override
  public OptionalLong parse(String id) {
    try {
      return OptionalLong.of(areSigned() ? Long.parseLong(id) : Long.parseUnsignedLong(id));
    } catch (NumberFormatException _) {
      return OptionalLong.empty();
    }
  }

  @Override
  public void forEachValue(PublishedInput.View table, DoubleTable.Visitor visitor) {
    if (table.columns().indexOf(Row.Type.TEXT) == 0) {
      throw new BadInputException(
          "the published table has text ids, and this graph has numbers; add --ids text");
    }
    table.forEach(row -> visitor.visit(row.getLong(0), row.getDouble(1)));
  }

  @Override
  public boolean areSigned() {
    return type.isSigned();
  }
}
