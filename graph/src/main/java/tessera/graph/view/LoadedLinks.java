package tessera.graph.view;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import tessera.api.DoubleTable;
import tessera.api.Table;
import tessera.engine.kernel.KernelInput;
import tessera.engine.kernel.PreparedExchange;
import tessera.engine.kernel.view.KernelRun;
import tessera.engine.step.Lanes;
import tessera.engine.step.Placement;
import tessera.engine.table.HeldTables;
import tessera.engine.table.NumberTable;
import tessera.engine.table.Parcels;
import tessera.engine.table.primitive.Fold;
import tessera.graph.Graph;
import tessera.graph.links.LinkTable;
import tessera.graph.links.Wave;
import tessera.graph.links.Weir;
import tessera.graph.links.route.Scan;
import tessera.storage.links.IdType;

/** A loaded table of links, joined to the tables on its pages for one epoch. */
public final class LoadedLinks implements KernelInput.Views, PreparedExchange {
  /** In place of a double, for a page that sends nothing: a NaN that no kernel's value becomes. */
  private static final long UNSENT = -1;

  private final LinkTable links;
  private final HeldTables tables;
  private final Placement placement;
  private final int worker;

  /** By table, one for each time that a kernel sends to it in one round. */
  private final Map<Integer, List<Wave>> waves = new TreeMap<>();

  /** By table, for the values that this worker relays. */
  private final Map<Integer, Weir> weirs = new ConcurrentSkipListMap<>();

  private final AtomicLong bytesInWaves = new AtomicLong();

  public LoadedLinks(LinkTable links, HeldTables tables, Placement placement, int worker) {
    this.links = links;
    this.tables = tables;
    this.placement = placement;
    this.worker = worker;
  }

  @Override
  public Optional<PreparedExchange> exchange() {
    return Optional.of(this);
  }

  @Override
  public long bytes() {
    return bytesInWaves.get() + weirs.values().stream().mapToLong(Weir::bytes).sum();
  }

  @Override
  public Graph.View view(KernelRun run) {
    return new GraphView(this, links.links(), links.member(run.partition()), run);
  }

  IdType idType() {
    return links.idType();
  }

  /** Whether the table's waves hold doubles that are yet to be weighed, and not a merge's bits. */
  private boolean weighs(Table table) {
    return links.links().input().weighted() && table instanceof DoubleTable;
  }

  /** The wave for a kernel that has sent to the table so many times before in this round. */
  synchronized Wave wave(Table table, int earlier) {
    List<Wave> ofTable = waves.computeIfAbsent(table.index(), _ -> new ArrayList<>());
    if (ofTable.size() == earlier) {
      Fold fold = tables.numbers(table).fold();
      boolean weighs = weighs(table);
      long silence = weighs && !fold.isExact() ? UNSENT : fold.identity();
      Consumer<Scan> combiner = weighs ? weighing(fold) : combining(fold);
      Arrivals local = new Arrivals(tables.numbers(table));
      ofTable.add(
          new Wave(links, placement, worker, silence, header(table.index()), combiner, local));
      bytesInWaves.addAndGet(ofTable.getLast().bytes());
    }
    return ofTable.get(earlier);
  }

  private byte[] header(int table) {
    ByteBuffer header =
        ByteBuffer.allocate(Parcels.HEADER_BYTES + Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    return Parcels.Kind.PREPARED.begin(header, links.links().index()).putInt(table).array();
  }

  private static Consumer<Scan> combining(Fold fold) {
    return fold.kind() == Fold.Kind.ADD
        ? Scan::sum
        : scan -> scan.merge(fold.identity(), fold::apply);
  }

  private static Consumer<Scan> weighing(Fold fold) {
    if (fold.isExact()) {
      double scale = 1 / fold.toDouble(1);
      return scan -> scan.sumWeighted(scale);
    }
    Scan.Weighing weighing =
        (total, value, weight) ->
            value == UNSENT
                ? total
                : fold.apply(total, fold.toBits(Double.longBitsToDouble(value) * weight));
    return scan -> scan.mergeWeighted(fold.identity(), weighing);
  }

  @Override
  public void send(Lanes lanes) throws IOException {
    for (List<Wave> ofTable : waves.values()) {
      for (Wave wave : ofTable) {
        wave.send(lanes);
      }
    }
  }

  @Override
  public boolean hold(ByteBuffer parcel, int slot) {
    int table = Parcels.readBelow(parcel, tables.all().size());
    return weirs.computeIfAbsent(table, this::newWeir).hold(parcel, slot);
  }

  private Weir newWeir(int table) {
    Fold fold = numbers(table).fold();
    return new Weir(links, placement, worker, fold.identity(), fold::apply, header(table));
  }

  @Override
  public void release(Lanes lanes) throws IOException {
    for (Weir weir : weirs.values()) {
      weir.release(lanes);
    }
  }

  @Override
  public void receive(ByteBuffer parcel) {
    int table = Parcels.readBelow(parcel, tables.all().size());
    Wave.receive(links, parcel, new Arrivals(numbers(table)));
  }

  private NumberTable numbers(int table) {
    return (NumberTable) tables.all().get(table);
  }
}
