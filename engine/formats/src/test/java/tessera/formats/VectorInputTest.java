package tessera.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.api.Points;
import tessera.core.input.LocalFile;
import tessera.core.spi.FileStore;
import tessera.core.step.InputTable.Loaded;
import tessera.formats.generate.VectorRecipe;
import tessera.formats.generate.VectorWriter;
import tessera.formats.vectors.PointTable;

/** The table of points, on real files. */
class VectorInputTest {
  @TempDir Path input;

  @Test
  void vectorsAreNumberedAcrossFilesInNameOrder() throws IOException {
    write("b", fvecs(new float[] {5, 6}));
    write("a", fvecs(new float[] {1, 2}, new float[] {3, 4}));
    write("aa", new byte[0]);
    write("_notes", new byte[] {1});
    PointWorkers workers = new PointWorkers(input.toString(), 2);
    Loaded loaded = workers.load(Optional.empty(), 0, 1, 0, 1, 0);
    assertThat(loaded.counts()).containsEntry("vectors", 3L).containsEntry("dimensions", 2L);
    assertThat(workers.points()).containsExactly(List.of(1f, 2f), List.of(3f, 4f), List.of(5f, 6f));
  }

  @Test
  void generatedVectorsAreTheSameWholeInPartsAndUnwritten() throws IOException {
    VectorWriter files = new VectorWriter(Storage.files(), new VectorRecipe(5000, 70, 9, 256));
    files.write(input + "/whole", 0, 1, false);
    for (int part : new int[] {2, 0, 1}) {
      files.write(input + "/parts", part, 3, false);
    }
    List<List<Float>> unwritten = read("generated:vectors?count=5K&dimensions=70&seed=9");
    assertThat(unwritten).hasSize(5000).doesNotHaveDuplicates();
    assertThat(read(input + "/whole")).isEqualTo(unwritten);
    assertThat(read(input + "/parts")).isEqualTo(unwritten);
  }

  @Test
  void theFirstVectorOfAnotherLengthIsNamedThoughLaterPartitionsSeeOnlyNoise() throws IOException {
    float[][] vectors = new float[40][];
    Arrays.setAll(vectors, number -> new float[number == 17 ? 5 : 3]);
    write("a", fvecs(vectors));
    assertRefused("/a: vector 17 at byte 272: expected 3 dimensions", "found 5");
  }

  @Test
  void aTruncatedFileIsNamed() throws IOException {
    write("a", Arrays.copyOf(fvecs(new float[3], new float[3]), 30));
    write("b", fvecs(new float[3]));
    assertRefused("/a: vector 1 at byte 16: the file is truncated");
  }

  @Test
  void aNumberThatIsNotFiniteIsNamed() throws IOException {
    write("a", fvecs(new float[2]));
    write("b", fvecs(new float[2], new float[] {1, Float.NaN}));
    assertRefused("/b: vector 1 at byte 12: expected a finite number in element 1, found NaN");
  }

  @Test
  void inputsThatAreNotVectorsAreRefused() throws IOException {
    assertRefused("the input is empty");
    write("a", npy("<f4", "False", "(0, 3)", new byte[0]));
    assertRefused("holds no vectors");
    Files.writeString(input.resolve("a"), "1 2\n3 4\n");
    Files.move(input.resolve("a"), input.resolve("a.fvecs"));
    assertRefused("/a.fvecs: vector 0", "is it a .fvecs file?");
  }

  @Test
  void npyFilesOfEachWidthAreReadBesideFvecs() throws IOException {
    ByteBuffer doubles = ByteBuffer.allocate(32).order(ByteOrder.LITTLE_ENDIAN);
    doubles.putDouble(0.1).putDouble(-2).putDouble(3).putDouble(4);
    write("a.npy", npy("<f8", "False", "(2, 2)", doubles.array()));
    write("b.fvecs", fvecs(new float[] {5, 6}));
    write("c", npy("<f2", "False", "(1, 2)", new byte[] {0, 0x3c, 0, (byte) 0xc1}));
    write("d", npy("<f4", "False", "(1, 2)", Arrays.copyOfRange(fvecs(new float[] {7, 8}), 4, 12)));
    assertThat(read(input.toString()))
        .containsExactly(
            List.of(0.1f, -2f),
            List.of(3f, 4f),
            List.of(5f, 6f),
            List.of(1f, -2.5f),
            List.of(7f, 8f));
  }

  @Test
  void npyFilesThatWouldBeMisreadAreRefused() throws IOException {

    write("a", npy(">f4", "False", "(2, 2)", new byte[16]));
    assertRefused("little-endian");
    write("a", npy("<f4", "False", "(1, 2, 2)", new byte[16]));
    assertRefused("two dimensions");
    write("a", npy("<f4", "False", "(2, 2)", new byte[8]));
    assertRefused("/a: damaged .npy file");
    write("a", npy("<f4", "False", "(2, 2)", new byte[16]));
    write("b", npy("<f4", "False", "(1, 4)", new byte[16]));
    assertRefused("/a has vectors of 2 dimensions", "/b has vectors of 4");
  }

  private static byte[] npy(String type, String fortranOrder, String shape, byte[] data) {
    String fields =
        "{'descr': '%s', 'fortran_order': %s, 'shape': %s, }".formatted(type, fortranOrder, shape);
    String header = "\u0093NUMPY\1\0v\0" + "%-117s\n".formatted(fields);
    return ByteBuffer.allocate(header.length() + data.length)
        .put(header.getBytes(StandardCharsets.ISO_8859_1))
        .put(data)
        .array();
  }

  @Test
  void whatCannotFitOnTheDiskIsRefusedBeforeItIsRead() {
    assertThatThrownBy(() -> read("generated:vectors?count=900M&dimensions=100000"))
        .isInstanceOf(LocalFile.DiskException.class)
        .hasMessageContaining("its disk is too full");
  }

  @Test
  void pointsThatExceedTheHeapComeBackFromTheDiskInArraysOfTheirOwn() throws IOException {
    PointWorkers workers = new PointWorkers("generated:vectors?count=3000", 2);
    workers.load(Optional.empty(), 0, 1, 0);
    List<List<Float>> expected = workers.points();

    workers = new PointWorkers("generated:vectors?count=3000", 2);
    workers.heapBytes = 400_000;
    workers.load(Optional.empty(), 0, 1, 0);

    assertThat(workers.points()).isEqualTo(expected);
  }

  @Test
  void eachRunOfPointsGoesToTheWorkerThatStoresIt() throws IOException {
    for (int file = 0; file < 3; file++) {
      write("" + file, fvecs(new float[] {file}, new float[] {file}));
    }
    FileStore store =
        new ObservedStore() {
          @Override
          public Map<String, List<Block>> blocks(String location) {
            return Map.of(
                input + "/0", List.of(new Block(16, List.of("host1", "host2"))),
                input + "/1", List.of(new Block(16, List.of("host1"))),
                input + "/2", List.of(new Block(16, List.of("host0"))));
          }
        };
    Points points = new Points(0, "vectors", FileInput.of(input.toString()), false);
    var workers =
        new InlineWorkers<>(() -> new PointTable(points, store, InlineWorkers.localFiles()), 3);

    workers.load(Optional.empty(), 0, 1, 2);

    assertThat(IntStream.range(0, 3).mapToObj(i -> workers.tables.get(i).view(i, workers).first()))
        .containsExactly(4L, 2L, 0L);
  }

  @Test
  void survivorsKeepTheirPartitionsAndOnlyLostOnesAreRead() throws IOException {
    write("a", fvecs(new float[] {1}));
    write("b", fvecs(new float[] {2}));
    PointWorkers workers = new PointWorkers(input.toString(), 2);
    Loaded loaded = workers.load(Optional.empty(), 0, 1);
    // Only a read can tell this change.
    FileTime time = Files.getLastModifiedTime(input.resolve("a"));
    write("a", fvecs(new float[] {9}));
    Files.setLastModifiedTime(input.resolve("a"), time);
    assertThat(workers.load(Optional.of(loaded), 0, 0)).isEqualTo(loaded);
    assertThat(workers.points()).containsExactly(List.of(1f), List.of(2f));
    assertThat(workers.bytesOf(1)).isZero();
    assertThatThrownBy(() -> workers.load(Optional.of(loaded), 1, 1))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("the input changed");
  }

  @Test
  void aChangeThatKeepsTheSizeAndTheTimeIsRefused() throws IOException {
    write("a", fvecs(new float[] {1}));
    PointWorkers workers = new PointWorkers(input.toString(), 2);
    Loaded loaded = workers.load(Optional.empty(), 0);
    FileTime time = Files.getLastModifiedTime(input.resolve("a"));
    write("a", fvecs(new float[] {2}));
    Files.setLastModifiedTime(input.resolve("a"), time);
    assertThatThrownBy(() -> workers.load(Optional.of(loaded), 1))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("the input changed");
    PointWorkers nextJob = new PointWorkers(input.toString(), 2);
    nextJob.load(Optional.empty(), 0);
    assertThat(nextJob.points()).containsExactly(List.of(2f));
  }

  @Test
  void fileThatComesOrGoesBeforeARecoveryIsRefused() throws IOException {
    write("a", fvecs(new float[] {1}));
    write("b", fvecs(new float[] {2}));
    PointWorkers workers = new PointWorkers(input.toString(), 2);
    Optional<Loaded> loaded = Optional.of(workers.load(Optional.empty(), 0));
    write("c", fvecs(new float[] {3}));
    assertThatThrownBy(() -> workers.load(loaded, 1)).hasMessageContaining("c: the input changed");
    Files.delete(input.resolve("c"));
    workers.load(loaded, 1);
    Files.delete(input.resolve("b"));
    assertThatThrownBy(() -> workers.load(loaded, 1)).hasMessageContaining("/b: the input changed");
  }

  private void assertRefused(String... parts) {
    assertThatThrownBy(() -> read(input.toString()))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll(parts);
  }

  private static List<List<Float>> read(String location) throws IOException {
    PointWorkers workers = new PointWorkers(location, 3);
    workers.load(Optional.empty(), 2, 1, 0, 2, 1, 0, 0);
    return workers.points();
  }

  private void write(String name, byte[] bytes) throws IOException {
    Files.write(input.resolve(name), bytes);
  }

  private static byte[] fvecs(float[]... vectors) {
    ByteBuffer bytes = ByteBuffer.allocate(1 << 10).order(ByteOrder.LITTLE_ENDIAN);
    for (float[] vector : vectors) {
      bytes.putInt(vector.length);
      for (float value : vector) {
        bytes.putFloat(value);
      }
    }
    return Arrays.copyOf(bytes.array(), bytes.position());
  }
}
