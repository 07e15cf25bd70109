package tessera.graph.build;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import tessera.core.input.LocalFile;
import tessera.core.step.Step;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.graph.GraphInput;
import tessera.graph.build.GroupBuilder.PartitionDraft;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.GroupFiles;
import tessera.graph.layout.IdBlock;
import tessera.graph.layout.KeyBlock;
import tessera.graph.layout.LocalGraph;
import tessera.graph.layout.MemoryBudget;
import tessera.graph.layout.PartitionGroup;
import tessera.graph.layout.Route;
import tessera.graph.layout.RoutingTable;
import tessera.graph.layout.Vertices;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * One worker's part in the two steps that end a load.
 *
 * <pre>
 * keys:    groups send their keys to the owners. New partitions learn from them which vertices they
 *          have, and every partition writes the routes for the values that will follow
 * replies: the owners tell new groups which of their keys are sinks. Those make their target blocks
 * </pre>
 *
 * <p>Each partition keeps its vertices and routes as soon as it has them, and each draft its
 * replies and target blocks. If the epoch ends, the next repeats only what is still lacking.
 */
public final class KeyExchange {
  private static final int NO_REPLY = -1;

  /**
   * What all workers are told.
   *
   * @param groups all that there are, ascending
   * @param newGroups those whose keys some old partition lacks, ascending
   * @param newPartitions those that have no keys yet
   */
  public record Command(long[] groups, long[] newGroups, int[] newPartitions) {}

  /** A message of the first step. {@code replyTo} is a worker, or {@link #NO_REPLY}. */
  private record Keys(long group, int replyTo, KeyBlock block) {}

  /** A message of the second step, with a bit for each key. */
  private record Reply(int worker, long group, int route, long[] sinks) {}

  private final GraphInput input;
  private final LocalGraph graph;
  private final List<GroupBuilder> drafts;
  private final Placement placement;
  private final int worker;
  private final Command command;
  private final LocalFile receivedIds;

  /** By partition. */
  private final Map<Integer, List<Keys>> received = new TreeMap<>();

  private final Queue<Reply> replies = new ConcurrentLinkedQueue<>();

  /** The drafts that lack replies, by their identities. */
  private final Map<Long, GroupBuilder> asking = new HashMap<>();

  /** For one epoch, once the builder's drafts have their keys. */
  public KeyExchange(GraphBuilder builder, Placement placement, int worker, Command command) {
    input = builder.input;
    graph = builder.graph;
    drafts = builder.drafts;
    this.placement = placement;
    this.worker = worker;
    this.command = command;
    receivedIds = graph.createTemporaryFile();
    drafts.stream()
        .filter(each -> !each.hasAllSinks)
        .forEach(each -> asking.put(each.identity(), each));
  }

  /** The first step, whose report is empty. */
  public Step keys() {
    return new KeysStep();
  }

  /** The second step, which reports an {@link Inventory}. */
  public Step replies(Supplier<Inventory> afterwards) {
    return new RepliesStep(afterwards);
  }

  /** Deletes the keys of a first step that was aborted. */
  public void discard() {
    receivedIds.close();
  }

  private TaskThreads building(TaskThreads threads) {
    long heapBytes = graph.budget().heapBytes();
    long sources =
        drafts.stream()
            .flatMap(group -> group.partitions.stream())
            .mapToLong(each -> each.sources().count)
            .max()
            .orElse(0);
    long affordable = heapBytes / 4 / Math.max(1, VertexNumbering.BYTES_PER_SORTED_ID * sources);
    return threads.atMost(Math.clamp(affordable, 1, MemoryBudget.loadingThreads(heapBytes)));
  }

  /** Each worker starts elsewhere, so that they do not all send to the same one at once. */
  private <T> List<T> inSendingOrder(List<T> messages, ToIntFunction<T> destination) {
    return messages.stream()
        .sorted(
            Comparator.comparingInt(
                each -> Math.floorMod(destination.applyAsInt(each) - worker, placement.workers())))
        .toList();
  }

  private final class KeysStep implements Step {
    @Override
    public void run(TaskThreads threads) throws IOException {
      List<Keys> messages = inSendingOrder(wantedKeys(), this::ownerOf);
      threads.forEach(messages.size(), (thread, item) -> send(messages.get(item), thread));
    }

    private List<Keys> wantedKeys() {
      BitSet newPartitions = new BitSet();
      Arrays.stream(command.newPartitions).forEach(newPartitions::set);
      List<Keys> wanted = new ArrayList<>();
      for (PartitionGroup group : graph.groups()) {
        addWanted(group.identity(), group.external().keys(), new BitSet(), newPartitions, wanted);
      }
      for (GroupBuilder draft : drafts) {
        BitSet asked = new BitSet();
        if (!draft.hasAllSinks) {
          draft.runs.forEach(run -> run.keys.forEach(block -> asked.set(block.route())));
        }
        addWanted(draft.identity(), draft.external.keys, asked, newPartitions, wanted);
      }
      return wanted;
    }

    /** {@code asked} has the routes whose keys need a reply. */
    private void addWanted(
        long group, List<KeyBlock> blocks, BitSet asked, BitSet newPartitions, List<Keys> wanted) {
      boolean toAll = Arrays.binarySearch(command.newGroups, group) >= 0;
      for (KeyBlock block : blocks) {
        if (asked.get(block.route())) {
          wanted.add(new Keys(group, worker, block));
        } else if (toAll || newPartitions.get(block.partition())) {
          wanted.add(new Keys(group, NO_REPLY, block));
        }
      }
    }

    private int ownerOf(Keys keys) {
      return placement.ownerOf(keys.block.partition());
    }

    private void send(Keys keys, TaskThread thread) {
      if (ownerOf(keys) == worker) {
        add(keys);
        return;
      }
      byte[] ids = keys.block.ids().encoded();
      thread
          .message(ownerOf(keys), Long.BYTES + 4 * Integer.BYTES + ids.length)
          .putLong(keys.group)
          .putInt(keys.replyTo)
          .putInt(keys.block.partition())
          .putInt(keys.block.route())
          .putInt(keys.block.ids().count())
          .put(ids);
      thread.send();
    }

    @Override
    public void receive(ByteBuffer message) {
      long group = message.getLong();
      int replyTo = message.getInt();
      int partition = message.getInt();
      int route = message.getInt();
      int count = Objects.checkIndex(message.getInt(), KeyBlock.MAX_KEYS + 1);
      int offset = message.arrayOffset() + message.position();
      IdBlock ids =
          new IdBlock(count, receivedIds.append(message.array(), offset, message.remaining()));
      add(new Keys(group, replyTo, new KeyBlock(partition, route, ids)));
    }

    private synchronized void add(Keys keys) {
      received.computeIfAbsent(keys.block.partition(), _ -> new ArrayList<>()).add(keys);
    }

    /** Completes the new partitions, and finds the new keys in the old ones. */
    @Override
    public byte[] finish(TaskThreads allThreads) throws IOException {
      TaskThreads threads = building(allThreads);
      long sortBytes = graph.budget().heapBytes() / 4 / threads.count();
      List<VertexNumbering> numberings =
          Stream.generate(() -> new VertexNumbering(sortBytes)).limit(threads.count()).toList();
      for (GroupBuilder draft : drafts) {
        List<PartitionDraft> owned =
            draft.partitions.stream().filter(each -> draft.owned.get(each.partition())).toList();
        threads.forEach(
            owned.size(),
            (thread, item) ->
                numberAndRoute(owned.get(item), draft, numberings.get(thread.index()), thread));
      }
      for (PartitionGroup earlier : graph.groups()) {
        threads.forEach(
            earlier.members().size(),
            (thread, item) ->
                route(
                    earlier.members().get(item),
                    numberings.get(thread.index()),
                    earlier.files(),
                    thread));
      }
      received.clear();
      receivedIds.close();
      return new byte[0];
    }

    private void numberAndRoute(
        PartitionDraft own, GroupBuilder draft, VertexNumbering numbering, TaskThread thread) {
      EdgePartition partition = draft.numbered.get(own.partition());
      if (partition == null) {
        List<IdBlock> keys =
            keysFor(own.partition()).stream().map(each -> each.block.ids()).toList();
        partition = numbering.complete(own, draft, keys, thread);
        draft.numbered.put(own.partition(), partition);
      }
      route(partition, numbering, draft.files(), thread);
    }

    private List<Keys> keysFor(int partition) {
      return received.getOrDefault(partition, List.of());
    }

    /** Divides each block of keys into a route to its sources and one to its sinks. */
    private void route(
        EdgePartition partition, VertexNumbering numbering, GroupFiles files, TaskThread thread) {
      List<RoutingTable.Entry> entries = new ArrayList<>();
      int[] toSources = new int[KeyBlock.MAX_KEYS];
      int[] toSinks = new int[KeyBlock.MAX_KEYS];
      for (Keys keys :
          input.use().sendsAlong() ? keysFor(partition.partition()) : List.<Keys>of()) {
        thread.checkAborted();
        boolean isNew = Arrays.binarySearch(partition.routing().groups(), keys.group) < 0;
        if (!isNew && keys.replyTo == NO_REPLY) {
          continue;
        }
        int count = keys.block.ids().count();
        int[] vertices = numbering.lookUp(keys.block.ids(), partition.vertices());
        long[] isSink = new long[Math.ceilDiv(count, Long.SIZE)];
        int sinkCount = divide(vertices, count, partition.vertices(), toSources, toSinks, isSink);
        if (isNew) {
          entries.add(entry(keys, false, toSources, count - sinkCount, files.routes()));
          entries.add(entry(keys, true, toSinks, sinkCount, files.seldomRead()));
        }
        if (keys.replyTo != NO_REPLY) {
          replies.add(new Reply(keys.replyTo, keys.group, keys.block.route(), isSink));
        }
      }
      partition.vertices().dropDirectory();
      partition.routing().update(entries, command.groups);
    }

    /** Returns how many are sinks. */
    private static int divide(
        int[] vertices, int count, Vertices all, int[] toSources, int[] toSinks, long[] isSink) {
      int sinkCount = 0;
      for (int key = 0; key < count; key++) {
        int sink = all.sinkBit(vertices[key]);
        toSources[key - sinkCount] = vertices[key];
        toSinks[sinkCount] = vertices[key];
        isSink[key >>> 6] |= (long) sink << key;
        sinkCount += sink;
      }
      return sinkCount;
    }

    private static RoutingTable.Entry entry(
        Keys keys, boolean toSinks, int[] vertices, int count, LocalFile file) {
      return new RoutingTable.Entry(
          keys.group,
          Route.id(keys.group, keys.block.route(), toSinks),
          file.append(vertices, 0, count),
          count > 0 && vertices[count - 1] - vertices[0] > 2 * count);
    }

    @Override
    public byte[] combine(byte[] report, byte[] other) {
      return report;
    }
  }

  private final class RepliesStep implements Step {
    private final Supplier<Inventory> afterwards;

    RepliesStep(Supplier<Inventory> afterwards) {
      this.afterwards = afterwards;
    }

    @Override
    public void run(TaskThreads threads) throws IOException {
      List<Reply> messages = inSendingOrder(List.copyOf(replies), Reply::worker);
      threads.forEach(
          messages.size(),
          (thread, item) -> {
            Reply reply = messages.get(item);
            int bytes = Long.BYTES + Integer.BYTES + Long.BYTES * reply.sinks.length;
            ByteBuffer message = thread.message(reply.worker, bytes);
            message.putLong(reply.group).putInt(reply.route);
            Arrays.stream(reply.sinks).forEach(message::putLong);
            thread.send();
          });
      replies.clear();
    }

    @Override
    public void receive(ByteBuffer message) {

      GroupBuilder draft = Objects.requireNonNull(asking.get(message.getLong()));
      int route = message.getInt();
      long[] bits = new long[message.remaining() / Long.BYTES];
      message.asLongBuffer().get(bits);
      draft.sinks.put(route, bits);
    }

    @Override
    public byte[] finish(TaskThreads allThreads) throws IOException {
      drafts.forEach(draft -> draft.hasAllSinks = true);
      for (GroupBuilder draft : drafts) {
        draft.buildTargetBlocks(building(allThreads));
      }
      // Nothing from here on can be aborted.
      List<GroupBuilder> built = List.copyOf(drafts);
      drafts.clear();
      graph.add(built.stream().map(GroupBuilder::complete).toList());
      return Wire.encode(Inventory.class, afterwards.get());
    }

    @Override
    public byte[] combine(byte[] report, byte[] other) {
      return Wire.combine(Inventory.class, report, other, Inventory::with);
    }
  }
}
