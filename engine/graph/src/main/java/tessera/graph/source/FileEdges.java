package tessera.graph.source;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.step.TaskThread;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.edges.ReadSummary;
import tessera.graph.GraphInput;
import tessera.graph.assign.SplitAssignment;
import tessera.graph.assign.SplitLocation;
import tessera.graph.ids.Bits;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/** The edges in a job's input files, followed by the vertices in its vertex list. */
public final class FileEdges implements EdgeSource {
  private static final long USUAL_SPLIT_BYTES = 32 << 20;
  private static final long LEAST_SPLIT_BYTES = 1 << 20;
  private static final int SPLITS_PER_THREAD = 8;

  private final FileInput edgeFiles;
  private final Optional<FileInput> vertexFiles;
  private final boolean weighted;
  private final EdgeReader files;

  /** Of the last listing. */
  private List<SplitLocation> locations = List.of();

  public FileEdges(GraphInput input, EdgeReader files) {
    this(input.files(), input.vertexFiles(), input.weighted(), files);
  }

  public FileEdges(
      FileInput edgeFiles, Optional<FileInput> vertexFiles, boolean weighted, EdgeReader files) {
    this.edgeFiles = edgeFiles;
    this.vertexFiles = vertexFiles;
    this.weighted = weighted;
    this.files = files;
  }

  @Override
  public Listing list(Placement placement, long splitBytes) throws IOException {
    if (splitBytes > 0) {
      return listing(splitBytes, false, cut(splitBytes));
    }
    // Splits are smaller than usual if some threads would otherwise have little to read.
    Cut usual = cut(USUAL_SPLIT_BYTES);
    long threads = placement.machines().stream().mapToLong(Placement.Machine::threads).sum();
    long bytes = usual.all().stream().mapToLong(tessera.core.input.Split::bytes).sum();
    long chosen =
        Math.clamp(bytes / (threads * SPLITS_PER_THREAD), LEAST_SPLIT_BYTES, USUAL_SPLIT_BYTES);
    return listing(chosen, true, chosen == USUAL_SPLIT_BYTES ? usual : cut(chosen));
  }

  @Override
  public Map<Integer, List<Split>> assign(List<Split> wanted, Placement placement) {
    Map<Integer, Split> byIndex = new HashMap<>();
    wanted.forEach(split -> byIndex.put(split.index(), split));
    List<SplitLocation> chosen =
        wanted.stream().map(split -> locations.get(split.index())).toList();
    // A lost worker's splits lie on a few machines. Plain text costs them more to send than to
    // parse,
    // so they read it all; compressed splits are shared by everyone, as if they were the whole
    // input.
    SplitAssignment assignment =
        SplitAssignment.byThreads(
            chosen,
            (wanted.stream().allMatch(FileEdges::isCompressed) ? chosen : locations)
                .stream().mapToLong(SplitLocation::cost).sum(),
            placement);
    Map<Integer, List<Split>> byWorker = new TreeMap<>();
    for (int worker = 0; worker < placement.workers(); worker++) {
      // Large splits go first, so that a worker's threads end together.
      byWorker.put(
          worker,
          assignment.of(worker).stream()
              .sorted(Comparator.comparingInt(split -> -Bits.toHold(split.cost())))
              .map(split -> Objects.requireNonNull(byIndex.get(split.index())))
              .toList());
    }
    return byWorker;
  }

  @Override
  public int[][] holders(Placement placement) {
    return SplitAssignment.holders(locations, placement);
  }

  @Override
  public ReadSummary read(Split split, TaskThread thread, Sink sink) throws IOException {
    Columns ofEdges = weighted ? Columns.WEIGHTED_LINKS : Columns.LINKS;
    tessera.core.input.Split part = Wire.decode(tessera.core.input.Split.class, split.address());
    ReadSummary found =
        files.read(part, split.verticesOnly() ? Columns.IDS : ofEdges, sink::accept);
    if (split.checksum().orElse(found.checksum()) != found.checksum()) {
      throw new BadInputException(
          part.location() + ": changed since the job loaded it, so the job must start anew");
    }
    return found;
  }

  private static boolean isCompressed(Split split) {
    tessera.core.input.Split part = Wire.decode(tessera.core.input.Split.class, split.address());
    return part.bytes() > part.end() - part.start();
  }

  private record Cut(
      List<tessera.core.input.Split> edges, List<tessera.core.input.Split> vertices) {
    List<tessera.core.input.Split> all() {
      return Stream.concat(edges.stream(), vertices.stream()).toList();
    }
  }

  private Cut cut(long splitBytes) throws IOException {
    return new Cut(
        files.split(edgeFiles, splitBytes),
        vertexFiles.isPresent() ? files.split(vertexFiles.get(), splitBytes) : List.of());
  }

  private Listing listing(long splitBytes, boolean estimate, Cut cut) throws IOException {
    List<Split> splits = new ArrayList<>();
    locations = new ArrayList<>();
    long fingerprint = 0;
    for (tessera.core.input.Split part : cut.all()) {
      int index = splits.size();
      byte[] address = Wire.encode(tessera.core.input.Split.class, part);
      splits.add(new Split(index, index >= cut.edges.size(), address));
      locations.add(
          new SplitLocation(index, part.location(), Math.max(1, part.bytes()), part.hosts()));
      // Hosts are left out: where a split lies may change while it does not.
      fingerprint = Bits.fold(Bits.fold(fingerprint, part.start()), part.end());
      for (char letter : (part.location() + '\n' + part.version()).toCharArray()) {
        fingerprint = Bits.fold(fingerprint, letter);
      }
    }
    long edges = estimate ? files.estimateLinks(cut.edges) : 0;
    return new Listing(splitBytes, fingerprint, edges, splits);
  }
}
