package tessera.graph.build;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import tessera.core.input.LocalFile;
import tessera.core.step.TaskThreads;
import tessera.graph.files.PartitionFiles;
import tessera.graph.files.PartitionFiles.Header;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.ExternalEdges;
import tessera.graph.layout.GroupFiles;
import tessera.graph.layout.PartitionGroup;

/**
 * Makes groups of the files of some partitions. A group that is worth keeping is taken as it was
 * written. The other partitions are joined, as are groups of one if there are many: each group
 * sends a total of its own to each of its keys, and has its own buffers in a round.
 */
final class GroupReader {
  private static final int MAX_GROUPS_OF_ONE = 2;

  /** The external edges that are to be joined may wait in this fraction of the heap. */
  private static final int TEMPORARY_HEAP_FRACTION = 16;

  /** The wanted partitions of one written group, and what has been read of it. */
  private record Wanted(
      PartitionFiles.Group group,
      GroupFiles files,
      Map<Integer, EdgePartition> members,
      Map<Integer, ExternalEdges> shares) {
    PartitionGroup whole() {
      return new PartitionGroup(
          group.identity(),
          List.copyOf(members.values()),
          group.edges(),
          ExternalEdges.of(List.copyOf(shares.values())),
          files);
    }
  }

  private final GraphBuilder builder;
  private final PartitionFiles.Source source;
  private final boolean hasWeights;
  private final List<TaskThreads.Work> reads = new ArrayList<>();
  private final List<GroupFiles> unclaimed = new ArrayList<>();

  /** For one call. */
  GroupReader(GraphBuilder builder, PartitionFiles.Source source, boolean hasWeights) {
    this.builder = builder;
    this.source = source;
    this.hasWeights = hasWeights;
  }

  List<PartitionGroup> read(int[] partitions, TaskThreads threads) throws IOException {
    Header[] headers = new Header[partitions.length];
    threads.forEach(
        headers.length,
        (thread, item) ->
            headers[item] = builder.files().readHeader(source, partitions[item], thread));
    long singles =
        Arrays.stream(headers).filter(each -> each.group().members().size() == 1).count();
    long room = builder.roomFor(Arrays.stream(headers).mapToLong(Header::sources).sum());
    double heapPerEdge = (double) room / (double) Math.max(1, edgesOf(List.of(headers)));

    List<Wanted> asWritten = new ArrayList<>();
    List<List<Header>> loose = new ArrayList<>();
    try {
      for (List<Header> each :
          Arrays.stream(headers)
              .collect(
                  Collectors.groupingBy(Header::group, LinkedHashMap::new, Collectors.toList()))
              .values()) {
        PartitionFiles.Group group = each.getFirst().group();
        if (group.members().size() == 1 && singles > MAX_GROUPS_OF_ONE) {
          loose.add(each);
        } else if (PartitionGroup.isWorthKeeping(edgesOf(each), group.edges())) {
          GroupFiles files = createFiles(each, heapPerEdge);
          asWritten.add(want(each, files, files));
        } else {
          loose.add(each);
        }
      }
      GroupFiles joined = createFiles(loose.stream().flatMap(List::stream).toList(), heapPerEdge);
      try (LocalFile temporary =
          builder
              .graph
              .files()
              .create(builder.graph.budget().heapBytes() / TEMPORARY_HEAP_FRACTION)) {
        List<Wanted> toJoin =
            loose.stream().map(each -> want(each, joined, GroupFiles.allIn(temporary))).toList();
        threads.forEach(reads.size(), (thread, item) -> reads.get(item).run(thread, item));
        List<PartitionGroup> groups =
            new ArrayList<>(asWritten.stream().map(Wanted::whole).toList());
        if (!toJoin.isEmpty()) {
          groups.add(
              builder
                  .regrouping(joined, threads)
                  .join(toJoin.stream().map(Wanted::whole).toList(), threads));
        }
        groups.forEach(group -> unclaimed.remove(group.files()));
        return groups;
      }
    } finally {
      unclaimed.forEach(GroupFiles::close);
    }
  }

  private GroupFiles createFiles(List<Header> members, double heapPerEdge) {
    long edges = edgesOf(members);
    unclaimed.add(
        GroupFiles.create(
            builder.graph.files(),
            GroupBuilder.expectedBytes(builder.input, hasWeights, edges),
            (long) (heapPerEdge * (double) Math.max(1, edges))));
    return unclaimed.getLast();
  }

  private Wanted want(List<Header> members, GroupFiles files, GroupFiles forExternal) {
    PartitionFiles.Group group = members.getFirst().group();
    Wanted wanted =
        new Wanted(group, files, new ConcurrentSkipListMap<>(), new ConcurrentSkipListMap<>());
    for (Header each : members) {
      reads.add(
          (thread, _) ->
              wanted.members.put(
                  each.partition(),
                  builder.files().readOwn(source, each.partition(), group, files, thread)));
    }
    for (int each : group.members()) {
      reads.add(
          (thread, item) ->
              wanted.shares.put(
                  item, builder.files().readExternal(source, each, group, forExternal, thread)));
    }
    return wanted;
  }

  private static long edgesOf(List<Header> members) {
    return members.stream().mapToLong(Header::edges).sum();
  }
}
