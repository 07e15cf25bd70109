package tessera.core.table.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Codec;
import tessera.api.Lifetime;
import tessera.api.Merge;
import tessera.api.ObjectTable;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.input.MemoryDisk;
import tessera.core.job.Arguments;
import tessera.core.job.Declarations;
import tessera.core.step.Snapshot;
import tessera.core.table.SavedChain;
import tessera.core.table.partition.SavedBytes;
import tessera.core.table.primitive.Merger;
import tessera.protocol.Shortage;

/**
 * A partition with little memory behaves as one with ample memory does, and so do its checkpoints.
 */
class SpillTest {
  private static final Merger SUM = Merger.ofLongs("tested", Merge.sum());
  private static final ObjectTable<String, String> TEXTS = declareTexts();

  private static final int FIXTURE_ROUNDS = 59;
  private static final int FIXTURE_KEYS = 1500;

  private final Disk disk = new Disk();

  /** One kind of partition, with keys and values that are made from numbers. */
  private interface Subject {
    LogPartition partition();

    void write(int operation, int key, int value);

    Object read(int key);

    Map<Object, Object> entries();

    Map<Object, Object> changes();
  }

  private record Numbers(HashedPartition partition, int width) implements Subject {
    Numbers(int width, Lifetime lifetime, TableMemory memory) {
      this(new HashedPartition(SUM, width, lifetime, 1 << 10, memory, /* code= */ 0), width);
    }

    @Override
    public void write(int operation, int key, int value) {
      long[] entry = new long[1 + width];
      entry[0] = key;
      entry[1 + value % width] = value;
      switch (operation) {
        case WriteBuffer.UPDATE -> partition.merge(entry, 1);
        case WriteBuffer.PUT -> partition.put(entry, 1);
        default -> partition.remove(entry, 1);
      }
    }

    @Override
    public Object read(int key) {
      long[] value = new long[width];
      byte[] answer = new byte[1 + width * Long.BYTES];
      partition.readAll(new long[] {key}, 0, 1, answer);
      long[] last = new long[1];
      return List.of(
          partition.read(key, value, 0),
          rowOf(value, 0),
          partition.get(key),
          partition.contains(key),
          partition.readSlice(key, width - 1, last),
          last[0],
          ByteBuffer.wrap(answer));
    }

    @Override
    public Map<Object, Object> entries() {
      Map<Object, Object> all = new HashMap<>();
      partition.forEach((key, values, at) -> addOnce(all, key, rowOf(values, at)));
      return all;
    }

    @Override
    public Map<Object, Object> changes() {
      Map<Object, Object> all = new HashMap<>();
      if (width == 1) {
        partition.forEachChanged((key, values, at) -> addOnce(all, key, values[at]));
      }
      return all;
    }

    private List<Long> rowOf(long[] values, int at) {
      return IntStream.range(at, at + width).mapToObj(i -> values[i]).toList();
    }
  }

  private record Texts(ObjectPartition<String, String> partition) implements Subject {
    Texts(TableMemory memory) {
      this(new ObjectPartition<>(TEXTS, 1 << 10, memory, /* code= */ 0));
    }

    /** Some are empty, and some long; many are prefixes of others, or end in zeros. */
    private static String keyOf(int key) {
      return "http://example/".repeat(key % 7 == 6 ? 20 : key % 7 / 3)
          + Integer.toString(key / 7, 3).replace('0', '\0').substring(key == 0 ? 1 : 0)
          + "\u00ff".repeat(key % 7 % 3);
    }

    @Override
    public void write(int operation, int key, int value) {
      WriteBuffer writes = new WriteBuffer();
      writes.add(TEXTS, operation, keyOf(key), "v".repeat(value == 7 ? 400 : value));
      partition.receive(writes.array(), 0, writes.length());
    }

    @Override
    public Object read(int key) {
      byte[] encoded = Codec.STRING.encode(keyOf(key));
      KeyBatch batch = new KeyBatch(1);
      batch.setBytes(encoded);
      batch.add(0, encoded.length);
      if (partition.hasRuns() && key % 2 == 0) {
        partition.prefetch(
            IntStream.range(key, key + 9).mapToObj(it -> Codec.STRING.encode(keyOf(it))).toList());
      }
      List<Object> found = new ArrayList<>();
      partition.getAll(
          batch,
          (_, bytes, at, length) ->
              found.add(bytes == null ? 0 : ByteBuffer.wrap(bytes, at, length)));
      found.add(partition.get(encoded));
      found.add(partition.getEncoded(encoded, 0, encoded.length));
      return found;
    }

    @Override
    public Map<Object, Object> entries() {
      Map<Object, Object> all = new HashMap<>();
      partition.forEach((key, value) -> addOnce(all, key, value));
      return all;
    }

    @Override
    public Map<Object, Object> changes() {
      return Map.of();
    }
  }

  /** A partition and its checkpoints, as a worker and its leader have them. */
  private static final class Saved {
    private final Function<TableMemory, Subject> make;
    private Subject subject;
    private SavedChain chain = new SavedChain();
    private boolean lasting;

    /** Every other restore only opens the runs. */
    private boolean opens;

    private final Queue<Runnable> uncopied = new ArrayDeque<>();

    /** The two latest checkpoints, the latest first. */
    private final List<Checkpoint> checkpoints = new ArrayList<>();

    private record Checkpoint(List<byte[]> segments, boolean lasting) {}

    Saved(Function<TableMemory, Subject> make, TableMemory memory) {
      this.make = make;
      subject = make.apply(memory);
    }

    /** Returns how many bytes that took. */
    long save(List<Integer> renewed, boolean undoable) {
      List<Snapshot> snapshots = new ArrayList<>();
      renewed.forEach(position -> snapshots.add(subject.partition().renew(0, 0, position)));
      snapshots.addAll(subject.partition().snapshots(0, 0));
      long written = 0;
      for (Snapshot snapshot : snapshots) {
        int bytes = chain.save(snapshot);
        lasting = bytes > 0 ? snapshot.lasting() : lasting;
        written += bytes;
      }
      subject.partition().mark(undoable);
      checkpoints.addFirst(new Checkpoint(List.copyOf(chain.segments), lasting));
      checkpoints.subList(Math.min(2, checkpoints.size()), checkpoints.size()).clear();
      return written;
    }

    void recover(int age, boolean keeps, TableMemory memory, boolean undoable) throws IOException {
      Checkpoint from = checkpoints.get(age);
      if (!keeps || !subject.partition().revert(age)) {
        subject.partition().release();
        subject = make.apply(memory);
        uncopied.clear();
        opens = !opens;
        for (byte[] segment : from.segments) {
          SavedBytes saved = new InArray(segment);
          Optional<byte[]> head = opens ? subject.partition().headOf(saved) : Optional.empty();
          if (head.isPresent()) {
            uncopied.add(subject.partition().open(head.get(), saved));
          } else {
            subject.partition().restore(new ByteArrayInputStream(segment));
          }
        }
      }
      subject.partition().mark(undoable);
      checkpoints.clear();
      checkpoints.add(from);
      chain = new SavedChain();
      chain.segments.addAll(from.lasting ? from.segments : List.of());
      lasting = from.lasting;
    }
  }

  private static final class InArray implements SavedBytes {
    private final byte[] bytes;

    private final int checksum;

    InArray(byte[] bytes) {
      this(bytes, bytes);
    }

    /** A holder has the first bytes, where the manifest means the second. */
    InArray(byte[] bytes, byte[] meant) {
      this.bytes = bytes;
      checksum = PieceIndex.checksum(meant, 0, meant.length);
    }

    @Override
    public int checksum() {
      return checksum;
    }

    @Override
    public long length() {
      return bytes.length;
    }

    @Override
    public Optional<byte[]> tryRead(long at, int length, Predicate<byte[]> isIntact) {
      return Optional.of(Arrays.copyOfRange(bytes, (int) at, (int) at + length)).filter(isIntact);
    }

    @Override
    public byte[] read(long at, int length, Predicate<byte[]> isIntact) {
      return tryRead(at, length, isIntact).orElseThrow();
    }
  }

  private static final class Disk extends MemoryDisk {
    private int openFiles;
    private long writtenBytes;
    private long readBytes;
    private long freeBytes = Long.MAX_VALUE;
    private boolean flipsABit;

    @Override
    public File create() {
      File file = super.create();
      openFiles++;
      return new File() {
        @Override
        public void write(long position, ByteBuffer from) throws IOException {
          writtenBytes += from.remaining();
          file.write(position, from);
        }

        @Override
        public void read(long position, ByteBuffer into) throws IOException {
          readBytes += into.remaining();
          file.read(position, into);
          into.put(0, (byte) (into.get(0) ^ (flipsABit ? 1 : 0)));
        }

        @Override
        public void close() {
          openFiles--;
        }
      };
    }

    @Override
    public long tableHeapBytes(long heapBytes) {
      return heapBytes;
    }

    @Override
    public long freeBytes() {
      return freeBytes;
    }
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("spills", 60));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void spillingChangesNothingThatAJobCanSee(int seed) throws IOException {
    Random random = new Random(seed * 0x9e3779b97f4a7c15L);
    Function<TableMemory, Subject> make =
        switch (seed % 5) {
          case 0 -> memory -> new Numbers(1, Lifetime.JOB, memory);
          case 1 -> memory -> new Numbers(1, Lifetime.ROUND, memory);
          case 2 -> memory -> new Numbers(seed % 2 == 0 ? 3 : 40, Lifetime.JOB, memory);
          default -> Texts::new;
        };
    boolean undoable = random.nextBoolean();
    int keys = 20 << random.nextInt(7);
    Saved model = new Saved(make, ample());
    int limit = 1 << random.nextInt(8, 17);
    Saved tested = new Saved(make, limitedTo(limit));
    for (int round = 0; round < 150; round++) {
      List<Subject> both = List.of(model.subject, tested.subject);
      for (int left = random.nextInt(30); left > 0 && !tested.uncopied.isEmpty(); left--) {
        tested.uncopied.remove().run();
      }
      write(random, keys, both);
      int probed = random.nextInt(keys);
      assertThat(tested.subject.read(probed)).isEqualTo(model.subject.read(probed));
      if (random.nextInt(10) > 0) {
        both.forEach(each -> each.partition().commit());
        checkSame(model.subject, tested.subject, random, keys);
        if (random.nextBoolean()) {
          model.save(List.of(), undoable);
          tested.save(
              IntStream.range(0, tested.chain.segments.size())
                  .filter(_ -> random.nextInt(20) == 0)
                  .boxed()
                  .toList(),
              undoable);
        }
      }
      if (random.nextInt(6) == 0 && !model.checkpoints.isEmpty()) {
        int age = random.nextInt(model.checkpoints.size());
        model.recover(age, /* keeps= */ false, ample(), undoable);
        tested.recover(age, random.nextInt(3) > 0, limitedTo(1 << random.nextInt(8, 20)), undoable);
        checkSame(model.subject, tested.subject, random, keys);
      }
    }
    tested.subject.partition().release();
    assertThat(disk.writtenBytes > 0 || limit > 2 << 10).as("it spilled, or may have fit").isTrue();
    assertThat(disk.openFiles).isZero();
  }

  private static void write(Random random, int keys, List<Subject> subjects) {
    boolean clears = random.nextInt(40) == 0;
    boolean keeps = random.nextInt(5) > 0;
    for (Subject subject : subjects) {
      if (clears) {
        subject.partition().clear();
      } else if (keeps) {
        subject.partition().keep();
      }
    }
    int removals = random.nextInt(8) == 0 ? 9 : 2;
    for (int left = random.nextInt(random.nextInt(5) == 0 ? keys : 8); left > 0; left--) {
      int operation =
          random.nextInt(10) < removals
              ? WriteBuffer.REMOVE
              : random.nextInt(4) == 0 ? WriteBuffer.PUT : WriteBuffer.UPDATE;
      int key = random.nextInt(random.nextInt(4) == 0 ? 10 : keys);
      int value = random.nextInt(20);
      subjects.forEach(each -> each.write(operation, key, value));
    }
  }

  private static void checkSame(Subject model, Subject tested, Random random, int keys) {
    assertThat(tested.partition().size()).isEqualTo(model.partition().size());
    assertThat(tested.entries().equals(model.entries())).as("the same entries").isTrue();
    assertThat(tested.changes().equals(model.changes())).as("the same changes").isTrue();
    random.ints(5, 0, keys).forEach(key -> assertThat(tested.read(key)).isEqualTo(model.read(key)));
  }

  @Test
  void tableThatFitsUsesNoFile() {
    Subject numbers = new Numbers(1, Lifetime.JOB, limitedTo(8 << 20));
    fill(numbers, 0, 50_000);
    assertThat(disk.writtenBytes).isZero();
  }

  @Test
  void growingTableTakesUnderTwoBytesAKeyAndNoCheckpointSavesMuchOfIt() {
    int limit = 256 << 10;
    int keys = 600_000;
    Saved saved = new Saved(Texts::new, limitedTo(limit));
    long most = 0;
    long total = 0;
    for (int first = 0; first < keys; first += 200) {
      for (int key = first; key < first + 200; key++) {
        saved.subject.write(WriteBuffer.PUT, 7 * key + 3, 10);
      }
      saved.subject.partition().commit();
      long bytes = saved.save(List.of(), /* undoable= */ true);
      most = Math.max(most, bytes);
      total += bytes;
    }
    assertThat(saved.subject.partition().size()).isEqualTo(keys);
    assertThat(saved.subject.partition().bytes()).isLessThan(2L * keys + limit);
    assertThat(most).isLessThan(saved.chain.bytes() / 20);
    assertThat(total).isLessThan(8 * saved.chain.bytes());
  }

  @Test
  void overwrittenAndRemovedEntriesGiveTheirDiskBack() {
    Saved saved = new Saved(memory -> new Numbers(1, Lifetime.JOB, memory), limitedTo(64 << 10));
    for (int round = 0; round < 400; round++) {
      for (int key = 500 * round; key < 500 * (round + 1); key++) {
        saved.subject.write(WriteBuffer.REMOVE, key - 10_000, 0);
      }
      fill(saved.subject, 500 * round, 500 * (round + 1));
      saved.save(List.of(), /* undoable= */ false);
    }
    assertThat(saved.chain.bytes()).isLessThan(4L * 10_000 * LogRecord.sizeFor(8, 8));
  }

  @ParameterizedTest
  @CsvSource({"60", "90"})
  void valuesThatChangeInEveryRoundAreSavedOnce(int percent) {
    int keys = 50_000;
    Saved saved = new Saved(memory -> new Numbers(1, Lifetime.JOB, memory), limitedTo(256 << 10));
    fill(saved.subject, 0, keys);
    Random random = new Random(percent);
    for (int round = 0; round < 6; round++) {
      List<Long> written =
          LongStream.range(0, keys).filter(_ -> random.nextInt(100) < percent).boxed().toList();
      written.forEach(key -> saved.subject.write(WriteBuffer.UPDATE, key.intValue(), 1));
      saved.subject.partition().commit();
      saved.save(List.of(), /* undoable= */ false);

      assertThat(saved.subject.changes().keySet().equals(Set.copyOf(written))).isTrue();
      assertThat(saved.chain.bytes()).isLessThan(keys * 5L / 4 * LogRecord.sizeFor(8, 8));
    }
  }

  @Test
  void openedPartitionAnswersBeforeItHasCopiedAnything() throws IOException {
    TableMemory memory = limitedTo(1 << 20);
    Saved saved = new Saved(each -> new Numbers(1, Lifetime.JOB, each), memory);
    fill(saved.subject, 0, 100_000);
    Object value = saved.subject.read(77);
    saved.save(List.of(), /* undoable= */ false);
    disk.writtenBytes = 0;

    saved.recover(0, /* keeps= */ false, memory, /* undoable= */ false);

    assertThat(saved.subject.partition().size()).isEqualTo(100_000);
    assertThat(saved.subject.read(77)).isEqualTo(value);
    assertThat(disk.writtenBytes).isLessThan(saved.chain.bytes() / 50);
    assertThat(saved.subject.partition().readsInPlace()).isTrue();
    saved.uncopied.forEach(Runnable::run);
    assertThat(saved.subject.partition().readsInPlace()).isFalse();
    assertThat(saved.subject.read(77)).isEqualTo(value);
  }

  @Test
  void intactPieceOfAnotherCheckpointIsNotOpened() {
    List<byte[]> pieces = new ArrayList<>();
    Subject numbers = new Numbers(1, Lifetime.JOB, limitedTo(1 << 20));
    for (int value : List.of(1, 2)) {
      Saved saved = new Saved(memory -> new Numbers(1, Lifetime.JOB, memory), limitedTo(1 << 20));
      IntStream.range(0, 100_000).forEach(key -> saved.subject.write(WriteBuffer.PUT, key, value));
      saved.subject.partition().commit();
      saved.save(List.of(), /* undoable= */ false);
      pieces.add(Collections.max(saved.chain.segments, Comparator.comparingInt(it -> it.length)));
    }
    assertThat(pieces.getFirst()).hasSameSizeAs(pieces.getLast());

    assertThat(numbers.partition().headOf(new InArray(pieces.getFirst()))).isPresent();
    assertThat(numbers.partition().headOf(new InArray(pieces.getFirst(), pieces.getLast())))
        .isEmpty();
  }

  /**
   * The file has the segments of a chain with several runs, a merge that is under way, tombstones
   * and recent writes. Later releases must read it, so never replace it.
   */
  @ParameterizedTest
  @CsvSource({"numbers, false", "numbers, true", "texts, false", "texts, true"})
  void checkpointThatFormat11WroteIsRead(String kind, boolean opens) throws IOException {
    Function<TableMemory, Subject> make =
        kind.equals("texts") ? Texts::new : memory -> new Numbers(1, Lifetime.JOB, memory);
    Subject model = make.apply(ample());
    IntStream.range(0, FIXTURE_ROUNDS).forEach(round -> writeRoundOfFixture(model, round));
    Saved tested = new Saved(make, ample());
    List<byte[]> segments =
        Files.readAllLines(Path.of("src/test/formats/11/spilled-" + kind + ".txt")).stream()
            .map(Base64.getDecoder()::decode)
            .toList();
    tested.checkpoints.add(new Saved.Checkpoint(segments, /* lasting= */ true));
    tested.opens = !opens;

    tested.recover(0, /* keeps= */ false, limitedTo(4 << 10), /* undoable= */ false);

    assertThat(tested.subject.partition().readsInPlace()).isEqualTo(opens);
    tested.uncopied.forEach(Runnable::run);
    for (int round = FIXTURE_ROUNDS; round < 2 * FIXTURE_ROUNDS; round++) {
      checkSame(model, tested.subject, new Random(round), FIXTURE_KEYS);
      for (Subject subject : List.of(model, tested.subject)) {
        writeRoundOfFixture(subject, round);
      }
    }
    IntStream.range(0, FIXTURE_KEYS)
        .forEach(key -> assertThat(tested.subject.read(key)).isEqualTo(model.read(key)));
  }

  private static void writeRoundOfFixture(Subject subject, int round) {
    Random random = new Random(round);
    for (int left = round % 4 == 0 ? 100 : 6; left > 0; left--) {
      int operation = random.nextInt(5) == 0 ? WriteBuffer.REMOVE : WriteBuffer.UPDATE;
      subject.write(operation, random.nextInt(FIXTURE_KEYS), random.nextInt(7));
    }
    subject.partition().commit();
  }

  @Test
  void servingTableIsFullBeforeItsDiskIsAndRemovalsGiveRoomBack() {
    TableMemory memory = new TableMemory(Optional.of(new LocalFiles(disk)), /* serves= */ true);
    memory.resize(2 << 20, 1);
    Saved saved = new Saved(each -> new Numbers(20, Lifetime.JOB, each), memory);
    IntStream.range(0, 100).forEach(at -> fill(saved.subject, 500 * at, 500 * (at + 1)));
    assertThat(memory.shortage(0)).isEmpty();
    List<Boolean> isFull = new ArrayList<>();
    for (long mebibytes : List.of(1000L, 530L)) {
      disk.freeBytes = mebibytes << 20;
      saved.subject.partition().commit();
      isFull.add(memory.shortage(0).orElseThrow().isFull());
    }
    assertThat(isFull).containsExactly(false, true);

    IntStream.range(1000, 50_000)
        .forEach(
            key -> {
              saved.subject.write(WriteBuffer.REMOVE, key, 0);
              if (key % 500 == 499) {
                saved.subject.partition().commit();
              }
            });
    IntStream.range(0, 5000).forEach(_ -> saved.subject.partition().commit());
    var _ = memory.shortage(0);
    saved.subject.partition().commit();
    assertThat(memory.shortage(0).orElseThrow().isFull()).isFalse();
  }

  @Test
  void servingTableIsFullBeforeItsIndexesFillItsMemory() {
    int limit = 96 << 10;
    TableMemory memory = new TableMemory(Optional.of(new LocalFiles(disk)), /* serves= */ true);
    memory.resize(limit, 1);
    Subject numbers = new Numbers(1, Lifetime.JOB, memory);
    List<Optional<Boolean>> isFull = new ArrayList<>();
    for (int key = 0; !isFull.contains(Optional.of(true)); key += 100) {
      fill(numbers, key, key + 100);
      isFull.add(memory.shortage(0).map(Shortage::isFull));
    }
    assertThat(isFull.stream().distinct())
        .containsExactly(Optional.empty(), Optional.of(false), Optional.of(true));
    assertThat(numbers.partition().bytes()).isLessThan(limit);
  }

  @ParameterizedTest
  @CsvSource({"100", "40"})
  void servingTableThatIsFullGetsRoomBackFromRemovalsWithinItsMemory(int removedPercent) {
    int heap = 384 << 10;
    TableMemory memory = new TableMemory(Optional.of(new LocalFiles(disk)), /* serves= */ true);
    memory.resize(heap, 1);
    Subject numbers = new Numbers(1, Lifetime.JOB, memory);
    int keys = 0;
    for (; memory.shortage(0).filter(Shortage::isFull).isEmpty(); keys += 100) {
      fill(numbers, keys, keys + 100);
    }

    int removed = keys / 100 * removedPercent;
    long most = 0;
    for (int key = 0; key < removed; key++) {
      numbers.write(WriteBuffer.REMOVE, key, 0);
      if (key % 100 == 99) {
        numbers.partition().commit();
        most = Math.max(most, numbers.partition().bytes());
      }
    }
    IntStream.range(0, 20_000).forEach(_ -> numbers.partition().commit());

    assertThat(memory.shortage(0).filter(Shortage::isFull)).isEmpty();
    assertThat(most).isLessThan(heap);
    assertThat(numbers.entries()).hasSize(keys - removed);
  }

  @ParameterizedTest
  @CsvSource({"12", "100"})
  void manyTablesThatOneRoundFillsStayWithinTheLimit(int tables) {
    int limit = 4 << 20;
    TableMemory memory = limitedTo(limit);
    List<Numbers> all =
        IntStream.range(0, tables).mapToObj(_ -> new Numbers(1, Lifetime.JOB, memory)).toList();
    LongSupplier held = () -> all.stream().mapToLong(each -> each.partition().bytes()).sum();
    int keys = 600_000 / tables;
    long most = 0;
    for (int key = 0; key < keys; key++) {
      for (Numbers each : all) {
        each.write(WriteBuffer.UPDATE, key, 1);
      }
      most = key % 100 == 0 ? Math.max(most, held.getAsLong()) : most;
    }
    for (Numbers each : all) {
      each.partition().commit();
      most = Math.max(most, held.getAsLong());
    }

    assertThat(most).isLessThan(limit + limit / 2);
    assertThat(all).allMatch(each -> each.partition().size() == keys);
  }

  /** Each partition's map is just over half a region of the heap, and so takes a whole one. */
  @ParameterizedTest
  @ValueSource(ints = {WriteBuffer.PUT, WriteBuffer.REMOVE})
  void pendingWritesCountAsTheRegionsThatTheyTake(int operation) {
    TableMemory memory = limitedTo(16 << 20);
    for (int partition = 0; partition < 20; partition++) {
      Numbers numbers = new Numbers(1, Lifetime.JOB, memory);
      for (int key = 0;
          numbers.partition().pendingBytes() < 1 << 19 && disk.writtenBytes == 0;
          key++) {
        numbers.write(operation, key, 1);
      }
      IntStream.range(0, 2000).forEach(_ -> numbers.write(operation, 0, 1));
    }

    assertThat(disk.writtenBytes).isPositive();
  }

  @Test
  void keyWithManySpilledWritesLeavesItsNeighboursInOrder() {
    Subject model = new Texts(ample());
    Subject tested = new Texts(limitedTo(4 << 10));
    Random random = new Random(1);
    for (int round = 0; round < 2; round++) {
      for (int write = 0; write < 20_000; write++) {
        boolean isBusy = write % 4 == 0;
        int key = isBusy ? 1000 : random.nextInt(3000);
        int value = isBusy ? 7 : random.nextInt(7);
        List.of(model, tested).forEach(each -> each.write(WriteBuffer.UPDATE, key, value));
      }
      List.of(model, tested).forEach(each -> each.partition().commit());
      checkSame(model, tested, random, 3000);
    }
  }

  @Test
  void largeValuesAreMergedAFewAtATime() {
    int limit = 8 << 20;
    byte[] value = new byte[1 << 20];
    try (RecordSorter sorter = new RecordSorter(limitedTo(limit))) {
      // Half of them are of one key.
      for (int write = 0; write < 63; write++) {
        sorter.add(
            WriteBuffer.PUT, new byte[] {(byte) (write % 2 * write)}, 0, 1, value, 0, value.length);
        sorter.spill();
      }
      MergedCursor sorted = sorter.sorted();
      disk.readBytes = 0;
      assertThat(sorted.next()).isTrue();
      assertThat(disk.readBytes).as("held for the first record").isLessThan(3L * value.length);
      int count = 1;
      for (; sorted.next(); count++) {
        assertThat(sorted.bytes.length).isLessThan(2 * value.length);
      }
      assertThat(count).isEqualTo(63);
    }
  }

  @Test
  void manySmallPartitionsShareFewFiles() {
    TableMemory memory = limitedTo(2 << 20);
    List<Numbers> all =
        IntStream.range(0, 300).mapToObj(_ -> new Numbers(1, Lifetime.JOB, memory)).toList();
    memory.resize(2 << 20, all.size());
    for (int round = 0; round < 4; round++) {
      for (Numbers each : all) {
        fill(each, 400 * round, 400 * (round + 1));
      }
    }
    assertThat(all).filteredOn(each -> each.partition().hasRuns()).hasSizeGreaterThan(200);
    assertThat(disk.openFiles).isLessThan(100);
  }

  @Test
  void damagedBlockIsNeitherReadNorSaved() {
    Subject numbers = new Numbers(1, Lifetime.JOB, limitedTo(4 << 10));
    fill(numbers, 0, 1000);
    disk.flipsABit = true;
    assertThatThrownBy(() -> numbers.read(1)).isInstanceOf(LocalFile.DiskException.class);
    assertThatThrownBy(() -> numbers.partition().snapshots(0, 0).forEach(SavedChain::bytesOf))
        .hasCauseInstanceOf(LocalFile.DiskException.class);
  }

  @Test
  void fullDiskSaysHowMuchTheTablesNeed() {
    disk.freeBytes = 100 << 20;
    Subject rows = new Numbers(1000, Lifetime.JOB, limitedTo(4 << 20));
    assertThatThrownBy(() -> fill(rows, 0, 3000))
        .hasMessageContaining("100 MiB are free")
        .hasMessageMatching(".* have \\d+ MiB there so far, .* need up to \\d+ MiB; .*");
  }

  private static void fill(Subject subject, int from, int to) {
    IntStream.range(from, to).forEach(key -> subject.write(WriteBuffer.UPDATE, key, 1));
    subject.partition().commit();
  }

  private static void addOnce(Map<Object, Object> entries, Object key, Object value) {
    if (entries.put(key, value) != null) {
      throw new AssertionError(key + " was visited twice");
    }
  }

  private static TableMemory ample() {
    return new TableMemory(Optional.empty(), /* serves= */ false);
  }

  private TableMemory limitedTo(int bytes) {
    TableMemory memory = new TableMemory(Optional.of(new LocalFiles(disk)), /* serves= */ false);
    memory.resize(bytes, 1);
    return memory;
  }

  /** A merge adds lengths. */
  @SuppressWarnings("unchecked") // It is declared here.
  private static ObjectTable<String, String> declareTexts() {
    Declarations job =
        Declarations.of(
            (tables, _) -> {
              tables.objects(
                  "texts",
                  Codec.STRING,
                  Codec.STRING,
                  (a, b) -> "v".repeat((a.length() + b.length()) % 500));
              return _ -> {};
            },
            new Arguments(List.of(), "/"));
    return (ObjectTable<String, String>) job.allTables().getFirst();
  }
}
