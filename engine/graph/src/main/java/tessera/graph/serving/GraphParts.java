package tessera.graph.serving;

import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import tessera.api.BadInputException;
import tessera.core.saved.Parts;
import tessera.core.spi.InputRules;
import tessera.core.step.SavedInput;
import tessera.graph.Graph;
import tessera.graph.saved.PartFiles;
import tessera.graph.serving.GraphForm.Description;
import tessera.graph.serving.GraphForm.Summary;
import tessera.protocol.Wire;

/** Shows the parts of a serving job's graph as the directory of a saved graph. */
final class GraphParts extends PartFiles {
  private final Graph graph;
  private final Parts parts;

  GraphParts(Graph graph, Parts parts) {
    super("/saved-input-" + graph.index());
    this.graph = graph;
    this.parts = parts;
  }

  Description description() {
    return Wire.decode(Description.class, parts.saved().description());
  }

  @Override
  protected Whole whole() {
    Description whole = description();
    if (graph.input().weighted() && !whole.weighted()) {
      throw new BadInputException(
          "the job's code asks for the weights of \"%s\", but the job saved that input without them when it began"
              .formatted(graph.name()));
    }
    List<Part> all = new ArrayList<>();
    for (SavedInput.Part part : parts.saved().parts()) {
      Summary summary = Wire.decode(Summary.class, part.summary());
      all.add(new Part(summary.rowBytes(), part.bytes(), summary.manifest()));
    }
    return new Whole(whole.vertices(), whole.edges(), all);
  }

  @Override
  protected List<String> hostsOf(int partition) {
    return List.of(parts.hostOf(partition));
  }

  @Override
  protected InputStream readPart(int partition, long start, long end) {
    return parts.read(partition, start, end);
  }

  @Override
  public InputRules rules() {
    return description().rules();
  }
}
