package tessera.formats.vectors;

import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import tessera.api.BadInputException;
import tessera.api.Points;
import tessera.core.input.LocalFiles;
import tessera.core.kernel.KernelInput;
import tessera.core.saved.PartTable;
import tessera.core.saved.Parts;
import tessera.core.saved.SavedForm;
import tessera.core.spi.FileStore;
import tessera.core.stage.OwnedSplits;
import tessera.core.step.InputTable.Loaded;
import tessera.core.step.SavedInput;
import tessera.core.step.Steps;
import tessera.core.table.OwnedTables;
import tessera.core.upgrade.EarlierLoad;
import tessera.formats.records.ValueType;
import tessera.formats.records.Width;
import tessera.formats.upgrade.EarlierPoints;
import tessera.protocol.Placement;
import tessera.protocol.Since;
import tessera.protocol.Wire;

/** Vectors are saved as {@link PointPartition#writeTo} writes them, each run as a part. */
public final class PointForm implements SavedForm {
  record Description(
      long count, int dimensions, Optional<ValueType> idType, @Since(11) Width width) {}

  /** A part's summary: the numbers of its vectors. */
  record Run(long first, int size) {}

  private final Points points;

  public PointForm(Points points) {
    this.points = points;
  }

  @Override
  public Parser parser(FileStore store, LocalFiles localFiles) {
    if (points.use().streamed().isPresent()) {
      throw new BadInputException(
          "\"%s\": a job that serves requests saves its input, so it cannot stream points"
              .formatted(points.name()));
    }
    PointTable table = new PointTable(points, store, localFiles);
    return new Parser() {
      @Override
      public KernelInput table() {
        return table;
      }

      @Override
      public Parsed parse(Steps steps, Optional<EarlierLoad> earlier) throws IOException {
        int partitions = steps.placement().partitions();
        Loaded loaded =
            table.load(
                steps,
                earlier.isPresent()
                    ? EarlierPoints.recognise(earlier.get(), points, store, partitions)
                    : Optional.empty());
        PointFiles files =
            Wire.decode(PointFiles.class, OwnedSplits.Layout.decode(loaded.layout()).description());
        var description =
            new Description(files.count(), files.dimensions(), files.idType(), files.width());
        return new Parsed(loaded.counts(), Wire.encode(Description.class, description));
      }

      @Override
      public Writer writer(Placement placement, int worker, byte[] description) {
        return (partition, thread, part) -> {
          PointPartition run = table.runOf(partition);
          var out = new DataOutputStream(new BufferedOutputStream(part));
          run.writeTo(out, thread);
          out.flush();
          return Wire.encode(Run.class, new Run(run.first, run.size));
        };
      }
    };
  }

  @Override
  public KernelInput table(Parts parts, LocalFiles localFiles) {
    PointCache cache = new PointCache(localFiles);
    return new PartTable<PointPartition>() {
      @Override
      protected Reader<PointPartition> reader(Placement placement, int worker) {
        Description all = Wire.decode(Description.class, parts.saved().description());
        PointFiles shape = new PointFiles(all.dimensions, all.idType, List.of(), all.width);
        PointCache.Room room = cache.reserve(placement, worker, all.count, shape, bytes());
        return (partition, thread) -> {
          SavedInput.Part part = parts.saved().parts().get(partition);
          Run run = Wire.decode(Run.class, part.summary());
          PointPartition read = new PointPartition(shape, run.first, run.first + run.size, room);
          read.readFrom(new DataInputStream(parts.read(partition, 0, part.bytes())), thread);
          return read;
        };
      }

      @Override
      public Views attach(OwnedTables tables, Placement placement, int worker) {
        return run -> partition(run.partition()).view(run.thread());
      }

      @Override
      public long bytes() {
        return partitions().mapToLong(run -> run.bytes).sum();
      }

      @Override
      public String name() {
        return points.name();
      }
    };
  }
}
