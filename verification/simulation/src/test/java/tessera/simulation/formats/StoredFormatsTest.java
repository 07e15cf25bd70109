package tessera.simulation.formats;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.api.Codec;
import tessera.api.ObjectTable;
import tessera.api.Partitioner;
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
 * What releases have stored can still be read. {@code src/test/formats/N} has a file for each type
 * that format N added or changed, with its shape and a specimen's bytes. A file is named after its
 * class, so it is renamed with the class, and is deleted once nothing reads that type. The files of
 * a format that is not yet released are empty. To release it, copy {@code target/formats/N} there.
 */
class StoredFormatsTest {
  private static final Path FORMATS = Path.of("src/test/formats");
  private static final int PAGES = 70;

  private final List<String> lines = new ArrayList<>();

  static List<Path> storedTypes() throws IOException {
    try (Stream<Path> files = Files.walk(FORMATS)) {
      return files.filter(file -> FORMATS.relativize(file).getNameCount() == 2).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("storedTypes")
  void typeReadsWhatItsFormatWrote(Path file) throws Exception {
    int format = Integer.parseInt(file.getParent().getFileName().toString());
    String name = file.getFileName().toString().replace(".txt", "").replace('-', '$');
    Class<? extends Record> type = Class.forName("tessera." + name).asSubclass(Record.class);
    List<String> present = describe(type);
    Path drafts = Files.createDirectories(Path.of("target/formats/" + Term.FORMAT));
    Files.write(drafts.resolve(file.getFileName()), present);

    List<String> released = Files.readAllLines(file);
    if (released.isEmpty()) {
      assertThat(format).as("only the present format may be a draft").isEqualTo(Term.FORMAT);
    }
    List<String> stored = released.isEmpty() ? present : released;
    Specimens specimens = new Specimens(format);
    assertThat(specimens.shapeOf(type))
        .as(
            "Mark what is new with @Since(%d). If only a name has changed, edit %s",
            Term.FORMAT, file)
        .isEqualTo(stored.get(0));
    Object read = decode(type, HexFormat.of().parseHex(stored.get(1).strip()));
    assertThat(specimens.contentOf(read)).isEqualTo(specimens.contentOf(specimens.make(type)));
  }

  @Test
  void everyEntryOfAJobIsGuarded() throws IOException {
    List<String> guarded = storedTypes().stream().map(at -> at.getFileName().toString()).toList();
    assertThat(List.of(JobMetadata.class.getDeclaredFields()))
        .filteredOn(field -> field.getType() == MetadataEntry.class)
        .map(field -> ((ParameterizedType) field.getGenericType()).getActualTypeArguments()[0])
        .map(type -> type.getTypeName().replace("tessera.", "").replace('$', '-') + ".txt")
        .as("A new stored type needs an empty file in %s/%d", FORMATS, Term.FORMAT)
        .isSubsetOf(guarded);
  }

  @Test
  void checkpointFilesAreThoseOfEveryRelease() throws IOException {
    describeSegments();
    SavedFileName any = (SavedFileName) new Specimens(Term.FORMAT).make(SavedFileName.class);
    SavedFileName name = new SavedFileName(any.checkpoint(), any.writer());
    lines.add("a checkpoint file's name: " + name.fileName());
    lines.add("a key's partition: " + Partitioner.hash().partitionOf(7, 1 << 16));
    assertThat(lines).isEqualTo(Files.readAllLines(FORMATS.resolve("checkpoint-files.txt")));
  }

  /** Unlike the comparison of bytes, this depends on no order of rows. */
  @Test
  void releasedSegmentsAreReadAsTheirRows() throws IOException {
    List<String> released = Files.readAllLines(FORMATS.resolve("checkpoint-files.txt"));
    Map<String, Map<Object, Object>> read = new HashMap<>();
    for (OwnedTable<?> table : EveryTable.empty(PAGES)) {
      int first = released.indexOf("segments of " + table.name()) + 1;
      // Each segment of a table of one round stands alone, and the third is empty.
      boolean fresh = table.name().equals("fresh pages");
      for (int round : fresh ? List.of(1) : List.of(0, 1, 2)) {
        byte[] segment = HexFormat.of().parseHex(released.get(first + round).strip());
        table.partition(0).restore(new ByteArrayInputStream(segment));
      }
      read.put(table.name(), rowsOf(table));
    }

    long sum = close(1) + heavy(1);
    assertThat(read.get("longs")).isEqualTo(Map.of(1L, List.of(sum)));
    assertThat(read.get("vectors")).isEqualTo(Map.of(1L, List.of(sum, sum, sum)));
    assertThat(read.get("objects")).isEqualTo(Map.of("key 1", sum));
    // A page that is removed has its merge's identity.
    assertThat(read.get("kept pages").remove(0L)).isEqualTo(List.of(Long.MAX_VALUE));
    assertThat(read.get("kept pages"))
        .isEqualTo(rows(1, PAGES, key -> key < 9 ? heavy(key) : close(key)));
    assertThat(read.get("fresh pages")).isEqualTo(rows(0, PAGES, key -> key < 9 ? heavy(key) : 0));
  }

  private static Map<Object, Object> rowsOf(OwnedTable<?> table) {
    Map<Object, Object> rows = new HashMap<>();
    if (table instanceof NumberTable numbers) {
      numbers
          .partition(0)
          .forEach(
              (key, values, at) ->
                  rows.put(key, Arrays.stream(values, at, at + numbers.width()).boxed().toList()));
    } else {
      ((EncodedTable<?, ?>) table).partition(0).forEach(rows::put);
    }
    return rows;
  }

  private static Map<Long, List<Long>> rows(long from, long to, LongUnaryOperator value) {
    return LongStream.range(from, to)
        .boxed()
        .collect(toMap(key -> key, key -> List.of(value.applyAsLong(key))));
  }

  private static long close(long key) {
    return (1L << 50) + 4 * key;
  }

  private static long heavy(long key) {
    return 3L << 5 * key;
  }

  @Test
  void onlyReleasedFormatsAreRead() {
    assertThat(List.of(5, 8, 9, 10, 11, Term.FORMAT)).allMatch(Term::canRead);
    assertThat(List.of(4, 6, 7, Term.FORMAT + 1)).noneMatch(Term::canRead);
  }

  /** The frontier's records lie in its tables, and so are encoded as a job's are. */
  private static boolean liesInATable(Class<?> type) {
    return type.getName().startsWith("tessera.frontier.");
  }

  private static <T extends Record> List<String> describe(Class<T> type) {
    Specimens specimens = new Specimens(Term.FORMAT);
    T value = type.cast(specimens.make(type));
    byte[] bytes =
        liesInATable(type) ? Codec.ofRecord(type).encode(value) : Wire.encode(type, value);
    return List.of(specimens.shapeOf(type), "  " + HexFormat.of().formatHex(bytes));
  }

  private static <T extends Record> T decode(Class<T> type, byte[] bytes) {
    return liesInATable(type) ? Codec.ofRecord(type).decode(bytes) : Wire.decode(type, bytes);
  }

  /** Values that lie close together, then some with a heavy tail, then a removal. */
  private void describeSegments() throws IOException {
    for (OwnedTable<?> table : EveryTable.empty(PAGES)) {
      lines.add("segments of " + table.name());
      int keys = table.name().endsWith("pages") ? PAGES : 2;
      send(table, ShuffleMessages.Kind.UPDATES, keys, StoredFormatsTest::close);
      send(table, ShuffleMessages.Kind.UPDATES, Math.min(keys, 9), StoredFormatsTest::heavy);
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
      // Rows are saved in the order of their arrival, and the released ones descend.
      for (long key = keys - 1L; key >= 0; key--) {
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
