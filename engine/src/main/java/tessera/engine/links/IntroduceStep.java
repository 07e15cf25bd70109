package tessera.engine.links;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tessera.api.BadInputException;
import tessera.engine.step.Lane;
import tessera.engine.step.Lanes;
import tessera.engine.step.Placement;
import tessera.engine.step.Step;
import tessera.engine.wire.Wire;

/**
 * Sends bundles' keys to the partitions that their values will go to. A bare partition's pages are
 * the union of all keys and its own sources, in the order of their ids, so they are numbered alike
 * whoever owns it and however the other partitions are bundled. Relays learn from the keys that
 * pass them which values they can combine.
 */
final class IntroduceStep implements Step {
  /** What the workers hold in all. */
  record Report(long pages, long links) {}

  /** Blocks of one bundle for one partition. One lane sends them, so they tend to stay in order. */
  private record Delivery(long bundle, List<KeyBlock> blocks) {}

  private final HeldLinks heldLinks;
  private final Placement placement;
  private final int worker;
  private final Order.Introduce order;
  private final boolean sendsAlong;
  private final BitSet bare = new BitSet();

  /** By partition, then by bundle. */
  private final Map<Integer, Map<Long, List<KeyBlock>>> received = new TreeMap<>();

  /** Those for bare partitions only: no others are sent by every bundle. */
  private final PassingKeys passing;

  IntroduceStep(
      HeldLinks heldLinks,
      Placement placement,
      int worker,
      Order.Introduce order,
      boolean sendsAlong) {
    this.heldLinks = heldLinks;
    this.placement = placement;
    this.worker = worker;
    this.order = order;
    this.sendsAlong = sendsAlong;
    Arrays.stream(order.bare()).forEach(bare::set);
    passing = new PassingKeys(placement.machines().get(worker).heapBytes());
  }

  @Override
  public void send(Lanes lanes) throws IOException {
    List<Delivery> deliveries = new ArrayList<>();
    for (Bundle bundle : heldLinks.bundles()) {
      boolean stranger = Arrays.binarySearch(order.strangers(), bundle.identity()) >= 0;
      Map<Integer, List<KeyBlock>> byPartition = new TreeMap<>();
      for (KeyBlock block : bundle.keys()) {
        if (stranger || bare.get(block.partition())) {
          byPartition.computeIfAbsent(block.partition(), _ -> new ArrayList<>()).add(block);
        }
      }
      byPartition.values().forEach(each -> deliveries.add(new Delivery(bundle.identity(), each)));
    }
    // Each worker starts elsewhere, so that they do not all send to the same one at once.
    int start = (int) ((long) deliveries.size() * worker / placement.workers());
    lanes.forEach(
        deliveries.size(),
        (lane, item) -> send(deliveries.get((start + item) % deliveries.size()), lane));
  }

  private void send(Delivery delivery, Lane lane) {
    for (KeyBlock block : delivery.blocks()) {
      int bytes = Long.BYTES + 3 * Integer.BYTES + block.runs().length;
      lane.parcel(placement.ownerOf(block.partition()), bytes)
          .putLong(delivery.bundle())
          .putInt(block.partition())
          .putInt(block.channel())
          .putInt(block.count())
          .put(block.runs());
      lane.send();
    }
  }

  @Override
  public void receive(ByteBuffer parcel) {
    long bundle = parcel.getLong();
    KeyBlock block = read(parcel);
    synchronized (received) {
      received
          .computeIfAbsent(block.partition(), _ -> new TreeMap<>())
          .computeIfAbsent(bundle, _ -> new ArrayList<>())
          .add(block);
    }
  }

  @Override
  public boolean hold(ByteBuffer parcel, int slot) {
    long bundle = parcel.getLong();
    KeyBlock block = read(parcel);
    if (sendsAlong && block.channel() == KeyBlock.ROUTE && bare.get(block.partition())) {
      passing.add(bundle, block);
    }
    return false;
  }

  private static KeyBlock read(ByteBuffer parcel) {
    KeyBlock block =
        new KeyBlock(
            parcel.getInt(), parcel.getInt(), parcel.getInt(), new byte[parcel.remaining()]);
    parcel.get(block.runs());
    return block;
  }

  @Override
  public byte[] finish(Lanes lanes) throws IOException {
    heldLinks.learn(order.bare(), passing.drain(lanes));
    List<LinkPartition> members = heldLinks.members();
    LinkPartition.Settled[] states = new LinkPartition.Settled[members.size()];
    lanes.forEach(members.size(), (lane, item) -> states[item] = settle(members.get(item), lane));
    heldLinks.settle(List.of(states), order.bundles());
    return Wire.encode(
        Report.class,
        new Report(
            Arrays.stream(states).mapToLong(state -> state.pages().count()).sum(),
            members.stream().mapToLong(LinkPartition::links).sum()));
  }

  private LinkPartition.Settled settle(LinkPartition member, Lane lane) {
    Map<Long, List<KeyBlock>> keys = received.getOrDefault(member.partition(), Map.of());
    LinkPartition.Settled state =
        member.isBare() ? member.withPages(union(member, keys, lane)) : member.settled();
    Map<Long, int[][]> added = new TreeMap<>();
    if (!keys.isEmpty()) {
      IdIndex index = state.pages().newIndex();
      keys.forEach((bundle, blocks) -> added.put(bundle, pagesOf(blocks, index, lane)));
    }
    return state.with(state.inflow().with(added, order.bundles()));
  }

  private long[] union(LinkPartition member, Map<Long, List<KeyBlock>> keys, Lane lane) {
    List<KeyBlock> blocks = keys.values().stream().flatMap(List::stream).toList();
    long[] sources = member.sources().ids();
    long count = sources.length + blocks.stream().mapToLong(KeyBlock::count).sum();
    Ranges ranges = heldLinks.ranges();
    IdCounts counts = new IdCounts();
    heldLinks.cut().reset(counts, ranges, ranges.rangeOfPartition(member.partition()), 2 * count);
    counts.mention(sources, sources.length);
    long[] batch = new long[Run.MAX_LINKS];
    for (KeyBlock block : blocks) {
      lane.checkAborted();
      block.read(batch, counts::mention);
    }
    return counts.ascending();
  }

  /** The pages of one bundle's keys, by channel. */
  private static int[][] pagesOf(List<KeyBlock> blocks, IdIndex index, Lane lane) {
    int[] filled = new int[blocks.stream().mapToInt(KeyBlock::channel).max().orElseThrow() + 1];
    blocks.forEach(block -> filled[block.channel()] += block.count());
    int[][] pages = Arrays.stream(filled).mapToObj(int[]::new).toArray(int[][]::new);
    Arrays.fill(filled, 0);
    int[] found = new int[Run.MAX_LINKS];
    long[] batch = new long[Run.MAX_LINKS];
    for (KeyBlock block : blocks) {
      lane.checkAborted();
      int channel = block.channel();
      block.read(
          batch,
          (ids, count) -> {
            find(ids, count, index, found);
            System.arraycopy(found, 0, pages[channel], filled[channel], count);
            filled[channel] += count;
          });
    }
    // Values come in the order of their keys' ids, which is that of their pages.
    Arrays.stream(pages).forEach(Arrays::sort);
    return pages;
  }

  private static void find(long[] ids, int count, IdIndex index, int[] found) {
    index.indexesOf(ids, count, found);
    for (int i = 0; i < count; i++) {
      if (found[i] < 0) {
        throw new BadInputException(
            "the input changed while the job ran: page "
                + Long.toUnsignedString(ids[i])
                + " is new");
      }
    }
  }

  @Override
  public byte[] combine(byte[] report, byte[] other) {
    Report one = Wire.decode(Report.class, report);
    Report two = Wire.decode(Report.class, other);
    return Wire.encode(Report.class, new Report(one.pages + two.pages, one.links + two.links));
  }
}
