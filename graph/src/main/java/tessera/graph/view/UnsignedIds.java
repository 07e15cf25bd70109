package tessera.graph.view;

import java.util.OptionalLong;
import tessera.api.Output;
import tessera.graph.VertexIds;

/** Ids that are unsigned 64-bit numbers, which kernels see as they are. */
final class UnsignedIds implements VertexIds {
  @Override
  public Output.Lines write(Output.Lines lines, long vertex) {
    return lines.addUnsigned(vertex);
  }

  @Override
  public String format(long vertex) {
    return Long.toUnsignedString(vertex);
  }

  @Override
  public OptionalLong parse(String id) {
    try {
      return OptionalLong.of(Long.parseUnsignedLong(id));
    } catch (NumberFormatException _) {
      return OptionalLong.empty();
    }
  }
}
