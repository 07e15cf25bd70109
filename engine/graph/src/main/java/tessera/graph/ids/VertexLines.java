package tessera.graph.ids;

import tessera.api.Output;
import tessera.graph.VertexIds;

/** Lines that take a vertex as its number, so that its id need not be spelt. */
public interface VertexLines extends Output.Lines {
  /** What {@link VertexIds#write} does with these lines. */
  Output.Lines addVertex(long vertex, VertexIds ids);
}
