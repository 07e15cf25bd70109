package tessera.simulation.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.api.Codec;
import tessera.api.ObjectTable;
import tessera.api.Partitioner;
import tessera.core.backup.BackupDirectory;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.MetadataEntry;
import tessera.core.metadata.Term;
import tessera.core.table.EncodedTable;
import tessera.core.table.EntryPacking;
import tessera.core.table.NumberTable;
import tessera.core.table.OwnedTable;
import tessera.core.table.ShuffleMessages;
import tessera.core.table.log.WriteBuffer;
import tessera.protocol.SavedFileName;
import tessera.protocol.Wire;

/**
 * What the metadata store and checkpoints hold, against the file that was made when {@link
 * Term#FORMAT} got its number. Other tests show that a release reads what it writes, so it reads
 * those bytes too.
 */
class StoredFormatsTest {
  private static final int PAGES = 70;

  /** Besides a job's slots. Some of these lie in a slot as bytes. */
  private static final List<String> RECORDED =
      List.of(
          "core.metadata.Term$Head",
          "core.metadata.EventLog$Page",
          "core.metadata.Lineage",
          "core.metadata.Roster",
          "core.metadata.WitnessDisks",
          "core.metadata.CopyPart",
          "core.coordinator.job.StorageCleanup$Listed",
          "core.coordinator.Drains$Listed",
          "core.coordinator.Submissions$ErasedJobs",
          "core.coordinator.catalog.Catalog$Names",
          "core.coordinator.catalog.TableVersion$Contents",
          "core.driver.program.History$Entries",
          "core.driver.Origin",
          "graph.load.LoadLayout",
          "formats.vectors.PointTable$OldLayout",
          "formats.parsed.RecordTable$OldLayout",
          "core.input.OwnedSplits$Layout",
          "core.worker.HighWaterMark$Stored");

  /** The frontier cannot be computed again, so its tables must outlast an upgrade. */
  private static final List<String> FRONTIER =
      List.of(
          "StoredUrl",
          "Leases$Saved",
          "Queue$Saved",
          "FrontierTables$Settings",
          "DeduplicationLog$Saved");

  private final List<String> lines = new ArrayList<>();

  @Test
  void nothingStoredChangesWithoutANewFormatNumber() throws Exception {
    describeRecord();
    describeFrontier();
    describeSegments();
    lines.add(
        "a checkpoint file's name: "
            + ((SavedFileName) new Specimens().make(SavedFileName.class)).fileName());
    lines.add("a key's partition: " + Partitioner.hash().partitionOf(7, 1 << 16));
    describeOnWire(BackupDirectory.Stored.class);

    Path golden = Path.of("src/test/formats", Term.FORMAT + ".txt");
    Path found = Files.write(Path.of("target/stored-formats.txt"), lines);
    assertThat(found)
        .as(
            "Unless only a name has changed, raise Term.FORMAT, and move %s to %s under that number",
            found.toAbsolutePath(), golden.toAbsolutePath().getParent())
        .hasSameTextualContentAs(golden);
  }

  /** Their type is that of the full ones in format 6, so the test above cannot tell them apart. */
  @Test
  void formatIsNotThatOfBuildsWhichMisreadShortDigests() {
    assertThat(Term.FORMAT).isGreaterThan(6);
    assertThat(List.of(5, 6, 7, Term.FORMAT)).allMatch(Term::canRead);
    assertThat(List.of(4, Term.FORMAT + 1)).noneMatch(Term::canRead);
  }

  private void describeRecord() throws ClassNotFoundException {
    List<Class<?>> types = new ArrayList<>();
    Stream.of(JobMetadata.class.getDeclaredFields())
        .filter(field -> field.getType() == MetadataEntry.class)
        .map(field -> ((ParameterizedType) field.getGenericType()).getActualTypeArguments()[0])
        .forEach(type -> types.add((Class<?>) type));
    for (String name : RECORDED) {
      types.add(Class.forName("tessera." + name));
    }
    types.forEach(this::describeOnWire);
  }

  private <T> void describeOnWire(Class<T> type) {
    describe(type, value -> Wire.encode(type, value));
  }

  private void describeFrontier() throws ClassNotFoundException {
    for (String name : FRONTIER) {
      describeInTable(Class.forName("tessera.frontier." + name).asSubclass(Record.class));
    }
  }

  private <T extends Record> void describeInTable(Class<T> type) {
    describe(type, Codec.ofRecord(type)::encode);
  }

  private <T> void describe(Class<T> type, Function<T, byte[]> encode) {
    lines.add(type.getName() + Specimens.shapeOf(type));
    addBytes(encode.apply(type.cast(new Specimens().make(type))));
  }

  /** Values that lie close together, then some with a heavy tail, then a removal. */
  private void describeSegments() throws IOException {
    for (OwnedTable<?> table : EveryTable.empty(PAGES)) {
      lines.add("segments of " + table.name());
      int keys = table.name().endsWith("pages") ? PAGES : 2;
      send(table, ShuffleMessages.Kind.UPDATES, keys, key -> (1L << 50) + 4 * key);
      send(table, ShuffleMessages.Kind.UPDATES, Math.min(keys, 9), key -> 3L << 5 * key);
      send(table, ShuffleMessages.Kind.REMOVALS, 1, _ -> 0);
    }
  }

  private void send(
      OwnedTable<?> table, ShuffleMessages.Kind kind, int keys, LongUnaryOperator values)
      throws IOException {
    boolean updates = kind == ShuffleMessages.Kind.UPDATES;
    ByteBuffer message = ByteBuffer.allocate(8 << 10).order(ByteOrder.LITTLE_ENDIAN);
    if (table instanceof NumberTable numbers) {
      new EntryPacking(numbers.strideOf(kind), 0, Long.BYTES, 0, Long.BYTES).write(message);
      message.putInt(0).putInt(keys);
      for (long key = 0; key < keys; key++) {
        message.putLong(key);
        for (int element = 0; updates && element < numbers.width(); element++) {
          message.putLong(values.applyAsLong(key));
        }
      }
    } else {
      @SuppressWarnings("unchecked")
      ObjectTable<String, Long> objects = ((EncodedTable<String, Long>) table).declared();
      WriteBuffer writes = new WriteBuffer();
      for (long key = 0; key < keys; key++) {
        int operation = updates ? WriteBuffer.UPDATE : WriteBuffer.REMOVE;
        writes.add(objects, operation, "key " + key, values.applyAsLong(key));
      }
      message.putInt(0).put(writes.array(), 0, writes.length());
    }
    table.receive(kind, message.flip());
    table.commit(0);
    addBytes(EveryTable.save(table.partition(0)));
  }

  private void addBytes(byte[] bytes) {
    lines.add("  " + HexFormat.of().formatHex(bytes));
  }
}
