package tessera.formats.vectors;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import tessera.api.Input;
import tessera.api.Points;
import tessera.core.input.MemoryCheck;
import tessera.core.spi.FileStore;
import tessera.protocol.Failure;
import tessera.protocol.Placement;

/** The memory that a job needs beside its vectors; see {@link Points.Reservation}. */
public record Reserved(List<Points.Memory> parts) {
  /** From the headers and footers of the inputs that have a reservation. */
  public static Reserved by(List<Input<?>> inputs, FileStore store) throws IOException {
    List<Points.Memory> parts = new ArrayList<>();
    for (Input<?> input : inputs) {
      if (input instanceof Points points && points.reservation().isPresent()) {
        PointFiles files = PointTable.survey(points, store);
        parts.add(points.reservation().get().of(files.count(), files.dimensions()));
      }
    }
    return new Reserved(parts);
  }

  /** With that of one more input, whose files are already described. */
  Reserved and(Points points, PointFiles described, FileStore store) throws IOException {
    if (points.reservation().isEmpty()) {
      return this;
    }
    long count = PointTable.withEstimatedCounts(points, described, store).count();
    List<Points.Memory> all = new ArrayList<>(parts);
    all.add(points.reservation().get().of(count, described.dimensions()));
    return new Reserved(all);
  }

  public String purpose() {
    return parts.stream().map(Points.Memory::purpose).collect(Collectors.joining(" and "));
  }

  public long onEachWorker() {
    return parts.stream().mapToLong(Points.Memory::onEachWorker).sum();
  }

  public long partitioned() {
    return parts.stream().mapToLong(Points.Memory::partitioned).sum();
  }

  long bytesOn(Placement placement, int worker) {
    double share = (double) placement.partitionsOf(worker).length / placement.partitions();
    return (long) (onEachWorker() + share * partitioned());
  }

  void requireRoom(Placement placement) {
    for (int worker = 0; worker < placement.workers(); worker++) {
      Placement.Machine machine = placement.machines().get(worker);
      long room = (long) MemoryCheck.room(machine.heapBytes(), placement.workers());
      if (bytesOn(placement, worker) > room) {
        throw new Failure.TooLarge(
            String.format(
                Locale.ROOT,
                "%s do not fit in memory: they need %,d MiB on %s, whose heap has room for %,d. Give the job more memory on each worker%s; \"tessera plan\" shows how much",
                purpose(),
                Math.ceilDiv(bytesOn(placement, worker), 1 << 20),
                machine.host(),
                room >> 20,
                onEachWorker() < room ? ", or add workers" : ""));
      }
    }
  }
}
