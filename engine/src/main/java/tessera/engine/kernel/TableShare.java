package tessera.engine.kernel;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import tessera.api.Input;
import tessera.engine.job.Declarations;
import tessera.engine.job.RoundOrder;
import tessera.engine.kernel.part.Parts;
import tessera.engine.kernel.part.WrittenParts;
import tessera.engine.port.Ports;
import tessera.engine.published.RowCollector;
import tessera.engine.step.HotKey;
import tessera.engine.step.Placement;
import tessera.engine.step.Share;
import tessera.engine.step.Snapshot;
import tessera.engine.step.Step;
import tessera.engine.table.HeldTable;
import tessera.engine.table.Parcels;
import tessera.engine.table.partition.TablePartition;
import tessera.engine.wire.Wire;

/** A worker's share of a job's tables, and the rounds that change them, for one epoch. */
public final class TableShare implements Share {
  private final Workshop workshop;
  private final Parts parts;
  private final Optional<RowCollector> published;
  private final AtomicLong rounds = new AtomicLong();

  /** The inputs are loaded, and in the order declared. */
  public TableShare(
      Declarations job,
      Placement placement,
      int worker,
      List<KernelInput> inputs,
      WrittenParts written,
      Optional<RowCollector> published,
      Ports ports) {
    this(
        new Workshop(job, placement, worker, inputs),
        new Parts(
            ports.files(), job.outputFormat(), job.outputCompression(), ports.output(), written),
        published);
  }

  TableShare(Workshop workshop, Parts parts) {
    this(workshop, parts, Optional.empty());
  }

  private TableShare(Workshop workshop, Parts parts, Optional<RowCollector> published) {
    this.published = published;
    this.workshop = workshop;
    this.parts = parts;
  }

  @Override
  public void restore(int table, int partition, InputStream segment) throws IOException {
    partition(table, partition).restore(segment);
  }

  @Override
  public Step round(byte[] common, byte[] own) {
    RoundOrder order = Wire.decode(RoundOrder.class, common);
    List<RoundOrder.Call> calls =
        own.length == 0 ? List.of() : Wire.decode(RoundOrder.Calls.class, own).calls();
    rounds.incrementAndGet();
    return new Round(workshop, order, calls, parts, published);
  }

  @Override
  public byte[] answer(byte[] question) {
    ByteBuffer in = ByteBuffer.wrap(question).order(ByteOrder.LITTLE_ENDIAN);
    int input = question.length < Integer.BYTES ? -1 : ~in.getInt(0);
    if (input >= 0 && input < workshop.inputs().size()) {
      return workshop.inputs().get(input).answer(in.position(Integer.BYTES));
    }
    List<HeldTable<?>> tables = workshop.tables().all();
    return tables.get(Parcels.readBelow(in, tables.size())).answer(in);
  }

  @Override
  public List<Snapshot> snapshot() {
    List<Snapshot> snapshots = new ArrayList<>();
    for (HeldTable<?> table : workshop.tables().all()) {
      for (int partition : workshop.partitions()) {
        snapshots.add(table.partition(partition).snapshot(table.index(), partition));
      }
    }
    return snapshots;
  }

  @Override
  public Snapshot renew(int table, int partition, int position) {
    return partition(table, partition).renew(table, partition, position);
  }

  private TablePartition partition(int table, int partition) {
    return workshop.tables().all().get(table).partition(partition);
  }

  @Override
  public Map<String, Long> bytes() {
    Map<String, Long> bytes = new LinkedHashMap<>();
    for (HeldTable<?> table : workshop.tables().all()) {
      long total = workshop.bytesInLanes(table.index());
      for (int partition : workshop.partitions()) {
        total += table.bytes(partition);
      }
      bytes.put(table.name(), total);
    }
    for (Input<?> input : workshop.job().allInputs()) {
      workshop
          .inputs()
          .get(input.index())
          .exchange()
          .ifPresent(exchange -> bytes.put(input.name(), exchange.bytes()));
    }
    return bytes;
  }

  @Override
  public List<HotKey> hotKeys() {
    return workshop.tables().all().stream()
        .flatMap(table -> table.sample().hotKeys(table.name(), rounds.get()).stream())
        .toList();
  }
}
