package tessera.engine.kernel;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Function;
import tessera.api.Kernel;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.PublishedInput;
import tessera.engine.job.RoundOrder;
import tessera.engine.job.RoundReport;
import tessera.engine.kernel.part.PartitionParts;
import tessera.engine.kernel.part.Parts;
import tessera.engine.kernel.view.KernelRun;
import tessera.engine.published.RowCollector;
import tessera.engine.published.RowEncoder;
import tessera.engine.step.Aborted;
import tessera.engine.step.Activity;
import tessera.engine.step.Lane;
import tessera.engine.step.Lanes;
import tessera.engine.step.Step;
import tessera.engine.table.Fragments;
import tessera.engine.table.HeldTable;
import tessera.engine.table.Parcels;
import tessera.engine.wire.Failure;
import tessera.engine.wire.Wire;
import tessera.engine.wire.WireException;

/**
 * One worker's part in a round. It runs the kernels, then sends what their lanes still hold, then
 * the values of prepared exchanges. Parcels merge into pending versions all the while, and the
 * barrier commits those.
 */
final class Round implements Step {
  private final Workshop workshop;
  private final RoundOrder order;
  private final ServiceCalls calls;
  private final Parts parts;
  private final Optional<RowCollector> published;
  private final Fragments fragments = new Fragments();
  private final Map<Integer, Tally> tallyByLane = new ConcurrentSkipListMap<>();
  private final Set<Integer> busy = new ConcurrentSkipListSet<>();
  private volatile String phase = "starting";

  Round(
      Workshop workshop,
      RoundOrder order,
      List<RoundOrder.Call> calls,
      Parts parts,
      Optional<RowCollector> published) {
    this.published = published;
    this.workshop = workshop;
    this.order = order;
    this.calls = new ServiceCalls(workshop.job(), calls);
    this.parts = parts;
  }

  @Override
  public void send(Lanes lanes) throws IOException {
    try {
      order.shared().forEach(workshop::setShared);
      boolean serving = order.kernel() == RoundOrder.SERVE;
      int[] partitions = serving ? calls.partitions() : workshop.partitions();
      Consumer<Partition> body =
          serving ? calls::handle : bodyOf(workshop.job().allKernels().get(order.kernel()));
      phase =
          serving
              ? "serving"
              : "in kernel " + workshop.job().allKernels().get(order.kernel()).name();
      lanes.forEach(partitions.length, (lane, item) -> runKernel(body, partitions[item], lane));
      phase = "sending updates";
      List<Integer> used = List.copyOf(tallyByLane.keySet());
      lanes.forEach(used.size(), (lane, item) -> workshop.bench(used.get(item)).endRound(lane));
      for (PreparedExchange exchange : workshop.exchanges()) {
        exchange.send(lanes);
      }
    } catch (RuntimeException e) {
      throw blame("", e);
    }
  }

  /** The kernels of a worker share one decoded argument. */
  private <A> Consumer<Partition> bodyOf(Kernel<A> kernel) {
    A argument = kernel.argument().decode(order.argument());
    return partition -> kernel.body().run(partition, argument);
  }

  private void runKernel(Consumer<Partition> body, int index, Lane lane) {
    Tally tally = tallyByLane.computeIfAbsent(lane.index(), _ -> new Tally(workshop.job()));
    KernelRun run =
        new KernelRun(
            index, lane, workshop.tables(), workshop.bench(lane.index()), workshop.misuse());
    PartitionParts files =
        new PartitionParts(
            parts, order, run, workshop.placement().partitions(), workshop.job().allOutputs());
    busy.add(index);
    try (files) {
      lane.at("round " + order.round() + ", partition " + index);
      Optional<RowEncoder> rows =
          published.map(
              each ->
                  each.lines(
                      workshop.job().declaredOutput().map(files::of), run::checkRunning, lane));
      // Only the main output is published.
      Function<Output, Output.Lines> lines =
          output -> output.index() == 0 && rows.isPresent() ? rows.get() : files.of(output);
      body.accept(new KernelPartition(workshop, order.round(), run, tally, lines));
      rows.ifPresent(
          each -> tally.update(workshop.job().published().orElseThrow().rows(), each.finish()));
      run.checkHandedOver();
      workshop.bench(lane.index()).endKernel();
      files.commit(tally::addPart);
    } catch (Aborted e) {
      throw e;
    } catch (Throwable e) {

      String where = ", partition " + index;
      throw run.inputFailure()
          .or(files::failure)
          .map(cause -> at(where, cause))
          .orElseGet(() -> blame(where, e));
    } finally {
      run.end();
      busy.remove(index);
    }
  }

  @Override
  public void receive(ByteBuffer parcel) {
    try {
      Parcels.Kind kind = Parcels.readKind(parcel);
      switch (kind) {
        case UPDATES, REMOVALS, PUTS, ELEMENTS ->
            addressee(workshop.tables().all(), parcel).receive(kind, parcel);
        case PREPARED -> exchangeFor(parcel).receive(parcel);
        case FRAGMENT -> fragments.receive(parcel).ifPresent(this::receive);
      }
    } catch (RuntimeException e) {
      throw blame("", e);
    }
  }

  @Override
  public boolean hold(ByteBuffer parcel, int slot) {
    try {
      return Parcels.readKind(parcel) == Parcels.Kind.PREPARED
          && exchangeFor(parcel).hold(parcel, slot);
    } catch (RuntimeException e) {
      throw blame("", e);
    }
  }

  @Override
  public void release(Lanes lanes) throws IOException {
    for (PreparedExchange exchange : workshop.exchanges()) {
      exchange.release(lanes);
    }
  }

  private PreparedExchange exchangeFor(ByteBuffer parcel) {
    return addressee(workshop.inputs(), parcel)
        .exchange()
        .orElseThrow(() -> new WireException("values arrived for an input table that takes none"));
  }

  private static <T> T addressee(List<T> all, ByteBuffer parcel) {
    return all.get(Parcels.readBelow(parcel, all.size()));
  }

  @Override
  public byte[] finish(Lanes lanes) throws IOException {
    try {
      int[] partitions = workshop.partitions();
      phase = "committing";
      lanes.forEach(partitions.length, (lane, item) -> commit(partitions[item], lane));
      workshop.misuse().check();
      Tally total = new Tally(workshop.job());
      tallyByLane.values().forEach(total::add);
      total.addReplies(calls.replies());
      for (HeldTable<?> table : workshop.tables().all()) {
        total.addTableMagnitude(table.index(), table.takeMagnitude());
      }
      return Wire.encode(RoundReport.class, total.report());
    } catch (RuntimeException e) {
      throw blame("", e);
    }
  }

  private void commit(int partition, Lane lane) {
    busy.add(partition);
    try {
      for (PreparedExchange exchange : workshop.exchanges()) {
        exchange.finish(partition);
      }
      for (HeldTable<?> table : workshop.tables().all()) {
        lane.checkAborted();
        table.commit(partition);
      }
    } catch (RuntimeException e) {

      throw blame(", partition " + partition, e);
    } finally {
      busy.remove(partition);
    }
  }

  @Override
  public Optional<Activity> activity() {
    return Optional.of(new Activity(phase, List.copyOf(busy)));
  }

  @Override
  public byte[] combine(byte[] report, byte[] other) {
    try {
      Tally total = new Tally(workshop.job());
      total.add(Wire.decode(RoundReport.class, report));
      total.add(Wire.decode(RoundReport.class, other));
      return Wire.encode(RoundReport.class, total.report());
    } catch (RuntimeException e) {
      throw blame("", e);
    }
  }

  /** Says where the job's own code threw. Its I/O errors are bugs, not faults to recover from. */
  private Failure.At blame(String where, Throwable thrown) {
    if (thrown instanceof Failure.At placed) {
      return placed;
    }
    if (thrown instanceof PublishedInput.Unavailable) {
      return at(where, thrown);
    }
    boolean looksLikeStorage = Failure.of(thrown).kind() == Failure.Kind.STORAGE;
    return at(where, looksLikeStorage ? new IllegalStateException(thrown) : thrown);
  }

  private Failure.At at(String where, Throwable cause) {
    return new Failure.At("round " + order.round() + where, cause);
  }
}
