package tessera.graph.load;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.core.step.Step;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.graph.GraphInput;
import tessera.graph.build.GroupDraft;
import tessera.graph.build.PartitionDraft;
import tessera.graph.build.ReceivedKeys;
import tessera.graph.build.VertexNumbering;
import tessera.graph.ids.PackedIds;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.ExternalEdges;
import tessera.graph.layout.KeyBlock;
import tessera.graph.layout.LocalGraph;
import tessera.graph.layout.PartitionGroup;
import tessera.graph.layout.RoutingTable;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * Sends groups' keys to the partitions that their values will go to. New partitions learn from them
 * which vertices they have.
 */
final class KeyExchangeStep implements Step {

  /** What the workers hold in all. */
  record Report(long vertices, long edges) {}

  /** One message. */
  private record Keys(long group, int channel, KeyBlock block) {
    static Keys read(ByteBuffer message) {
      long group = message.getLong();
      int channel = message.getInt();
      int partition = message.getInt();
      int firstKey = message.getInt();
      PackedIds ids = new PackedIds(message.getInt(), new byte[message.remaining()]);
      message.get(ids.bytes());
      return new Keys(group, channel, new KeyBlock(partition, firstKey, ids));
    }

    void send(int owner, TaskThread thread) {
      thread
          .message(owner, Long.BYTES + 4 * Integer.BYTES + block.ids().bytes().length)
          .putLong(group)
          .putInt(channel)
          .putInt(block.partition())
          .putInt(block.firstKey())
          .putInt(block.count())
          .put(block.ids().bytes());
      thread.send();
    }
  }

  private final GraphInput input;
  private final LocalGraph graph;
  private final List<GroupDraft> drafts;
  private final Placement placement;
  private final int worker;
  private final LoadCommand.ExchangeKeys command;
  private final BitSet newPartitions = new BitSet();

  /** By partition. */
  private final Map<Integer, ReceivedKeys> received = new ConcurrentSkipListMap<>();

  KeyExchangeStep(
      GraphInput input,
      LocalGraph graph,
      List<GroupDraft> drafts,
      Placement placement,
      int worker,
      LoadCommand.ExchangeKeys command) {
    this.input = input;
    this.graph = graph;
    this.drafts = drafts;
    this.placement = placement;
    this.worker = worker;
    this.command = command;
    Arrays.stream(command.newPartitions()).forEach(newPartitions::set);
  }

  @Override
  public void send(TaskThreads threads) throws IOException {
    List<Keys> messages = new ArrayList<>();
    graph.groups().forEach(group -> addWanted(group.identity(), group.external(), messages));
    drafts.forEach(draft -> addWanted(draft.identity(), draft.external(), messages));
    // Each worker starts elsewhere, so that they do not all send to the same one at once.
    Collections.rotate(messages, (int) ((long) messages.size() * -worker / placement.workers()));
    threads.forEach(
        messages.size(),
        (thread, item) -> {
          Keys keys = messages.get(item);
          int owner = placement.ownerOf(keys.block.partition());
          if (owner == worker) {
            receive(keys);
          } else {
            keys.send(owner, thread);
          }
        });
  }

  private void addWanted(long group, ExternalEdges edges, List<Keys> messages) {
    boolean toAll = Arrays.binarySearch(command.newGroups(), group) >= 0;
    List<List<KeyBlock>> channels = edges.channels();
    for (int channel = 0; channel < channels.size(); channel++) {
      for (KeyBlock block : channels.get(channel)) {
        if (toAll || newPartitions.get(block.partition())) {
          messages.add(new Keys(group, channel, block));
        }
      }
    }
  }

  @Override
  public void receive(ByteBuffer message) {
    receive(Keys.read(message));
  }

  private void receive(Keys keys) {
    received
        .computeIfAbsent(keys.block.partition(), _ -> new ReceivedKeys())
        .add(keys.group, keys.channel, keys.block);
  }

  @Override
  public byte[] finish(TaskThreads threads) throws IOException {
    List<VertexNumbering> numberings =
        Stream.generate(() -> new VertexNumbering(input, graph.partitioning()))
            .limit(threads.count())
            .toList();
    Map<Integer, VertexNumbering.Routed> routed = route(numberings, threads);

    // The partitions have not changed up to here, and nothing from here on can be aborted.
    Map<Integer, RoutingTable> tables = new HashMap<>();
    routed.forEach(
        (partition, each) ->
            tables.put(
                partition, each.partition().routing().with(each.routes(), command.groups())));
    graph.update(
        drafts.stream().map(draft -> group(draft, routed)).toList(), tables, command.groups());
    List<EdgePartition> all = graph.partitions();
    return Wire.encode(
        Report.class,
        new Report(
            all.stream().mapToLong(partition -> partition.vertices().count()).sum(),
            all.stream().mapToLong(EdgePartition::edges).sum()));
  }

  @Override
  public byte[] combine(byte[] report, byte[] other) {
    Report one = Wire.decode(Report.class, report);
    Report two = Wire.decode(Report.class, other);
    return Wire.encode(
        Report.class, new Report(one.vertices + two.vertices, one.edges + two.edges));
  }

  /** Completes the new partitions, and finds the new keys in the old ones. */
  private Map<Integer, VertexNumbering.Routed> route(
      List<VertexNumbering> numberings, TaskThreads threads) throws IOException {
    Map<Integer, VertexNumbering.Routed> routed = new ConcurrentSkipListMap<>();
    List<Consumer<TaskThread>> work = new ArrayList<>();
    for (GroupDraft group : drafts) {
      for (PartitionDraft draft : group.partitions()) {
        work.add(
            thread ->
                routed.put(
                    draft.partition(),
                    numberings
                        .get(thread.index())
                        .complete(draft, group.identity(), takeKeys(draft.partition()), thread)));
      }
    }
    for (EdgePartition old : graph.partitions()) {
      work.add(
          thread ->
              routed.put(
                  old.partition(),
                  numberings.get(thread.index()).route(old, takeKeys(old.partition()), thread)));
    }
    threads.forEach(work.size(), (thread, item) -> work.get(item).accept(thread));
    return routed;
  }

  private ReceivedKeys takeKeys(int partition) {
    return Objects.requireNonNullElseGet(received.remove(partition), ReceivedKeys::new);
  }

  private static PartitionGroup group(
      GroupDraft draft, Map<Integer, VertexNumbering.Routed> routed) {
    List<EdgePartition> members =
        draft.partitions().stream()
            .map(each -> Objects.requireNonNull(routed.get(each.partition())).partition())
            .toList();
    long edges = members.stream().mapToLong(EdgePartition::edges).sum();
    return new PartitionGroup(draft.identity(), members, edges, draft.external());
  }
}
