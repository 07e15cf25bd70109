package tessera.graph.files;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.stream.Stream;
import tessera.core.input.ArrayInput;
import tessera.core.input.ArrayOutput;
import tessera.core.stage.Stage;
import tessera.core.step.TaskThread;
import tessera.graph.GraphInput;
import tessera.graph.ids.Partitioning;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.ExternalEdges;
import tessera.graph.layout.GroupFiles;
import tessera.graph.layout.LocalGraph;
import tessera.graph.layout.PartitionGroup;
import tessera.protocol.Wire;

/**
 * The two immutable, checksummed files of each partition of one built graph. They hold the blocks
 * of its layout as rounds read them. The files of a group's members together are the whole group.
 */
public final class PartitionFiles {
  /** Changes with the layout. Files of another version are not converted, but built again. */
  private static final int VERSION = 1;

  /** A partition's files. Each begins with a {@link Header}. */
  public enum Part {
    /** Its {@link EdgePartition}. */
    OWN,
    /** A share of its group's {@link ExternalEdges}. */
    EXTERNAL
  }

  /** Where files are read from, on several threads at once. */
  @FunctionalInterface
  public interface Source {
    InputStream open(int partition, Part part, TaskThread thread) throws IOException;
  }

  /** The {@link PartitionGroup} that a file was written from. */
  public record Group(long identity, List<Integer> members, long edges) {}

  /** What an adopter must know of a partition before it reads any blocks. */
  public record Header(int partition, Group group, long edges, int sources) {}

  private final LocalGraph graph;
  private final long fingerprint;

  public PartitionFiles(GraphInput input, LocalGraph graph) {
    this.graph = graph;
    fingerprint = Stage.hash(formOf(input), Wire.encode(Partitioning.class, graph.partitioning()));
  }

  /** Files serve another job on the same edges only if this is the same for both. */
  public static long formOf(GraphInput input) {
    return Stream.of(
            input.use().sendsAlong(),
            input.use().follows(),
            input.weighted(),
            input.weighted() && input.relativeWeights(),
            input.undirected())
        .mapToLong(each -> each ? 1 : 0)
        .reduce(VERSION, Stage::hash);
  }

  /** Writes a file of one of a group's members. It may run beside rounds. */
  public void write(PartitionGroup group, int partition, Part part, OutputStream to)
      throws IOException {
    List<Integer> members = group.members().stream().map(EdgePartition::partition).toList();
    int index = members.indexOf(partition);
    EdgePartition own = group.members().get(index);
    ArrayOutput out = new ArrayOutput(to);
    out.numbers(markOf(partition, part), group.identity());
    out.list(members, member -> out.numbers(member));
    out.numbers(group.edges(), own.edges(), own.sources());
    out.flush();
    switch (part) {
      case OWN -> new LayoutWriter(out).partition(own);
      case EXTERNAL ->
          new LayoutWriter(out).external(group.external().share(index, members.size()));
    }
    out.flush();
  }

  public Header readHeader(Source source, int partition, TaskThread thread) throws IOException {
    try (InputStream file = source.open(partition, Part.OWN, thread)) {
      return header(inputOf(file, partition), partition, Part.OWN);
    }
  }

  /** Reads a member of a group into files. */
  public EdgePartition readOwn(
      Source source, int partition, Group group, GroupFiles into, TaskThread thread)
      throws IOException {
    try (InputStream file = source.open(partition, Part.OWN, thread)) {
      return new LayoutReader(blocksOf(file, partition, Part.OWN, group), into, thread)
          .partition(partition, graph);
    }
  }

  /** Reads a member's share of its group's external edges into files. */
  public ExternalEdges readExternal(
      Source source, int partition, Group group, GroupFiles into, TaskThread thread)
      throws IOException {
    try (InputStream file = source.open(partition, Part.EXTERNAL, thread)) {
      return new LayoutReader(blocksOf(file, partition, Part.EXTERNAL, group), into, thread)
          .external();
    }
  }

  private ArrayInput blocksOf(InputStream file, int partition, Part part, Group group)
      throws IOException {
    ArrayInput in = inputOf(file, partition);
    if (!header(in, partition, part).group.equals(group)) {
      throw new IOException(
          nameOf(partition) + " was not written together with those of its group");
    }
    return in;
  }

  private Header header(ArrayInput in, int partition, Part part) throws IOException {
    if (in.number() != markOf(partition, part)) {
      throw new IOException(nameOf(partition) + " is of another partition, graph or layout");
    }
    Group group = new Group(in.number(), in.list(in::integer), in.number());
    return new Header(partition, group, in.number(), in.integer());
  }

  private long markOf(int partition, Part part) {
    return Stage.hash(fingerprint, part == Part.OWN ? partition : ~partition);
  }

  private static ArrayInput inputOf(InputStream file, int partition) {
    return new ArrayInput(file, nameOf(partition));
  }

  private static String nameOf(int partition) {
    return "a file of built partition " + partition;
  }
}
