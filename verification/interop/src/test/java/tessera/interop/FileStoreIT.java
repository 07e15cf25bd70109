package tessera.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.interop.Store.FILES;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.core.spi.FileStore;
import tessera.core.spi.FileStore.Entry;
import tessera.formats.compression.Compression;
import tessera.formats.generate.GraphRecipe;
import tessera.formats.generate.GraphWriter;

/** What the port promises, on every store. */
@ParameterizedClass
@EnumSource(Store.class)
class FileStoreIT {
  @Parameter Store store;

  @Test
  void whatWasCommittedReadsBackFromAnyPosition() throws IOException {
    String directory = store.freshDirectory();
    for (int size : new int[] {0, 1, 480 << 10, 17_000_001}) {
      byte[] bytes = Store.randomBytes(size);
      Store.write(directory + "/a b%20+c", bytes);
      assertThat(Arrays.mismatch(Store.read(directory + "/a b%20+c"), bytes)).isEqualTo(-1);
      try (FileStore.Reader file = FILES.open(directory + "/a b%20+c")) {
        byte[] into = new byte[100_003];
        for (int position : new int[] {size / 2, size, 0, size - size / 1000}) {
          int count = file.read(position, into, 3, 100_000);
          assertThat(count).isEqualTo(Math.min(100_000, size - position));
          assertThat(Arrays.mismatch(into, 3, 3 + count, bytes, position, position + count))
              .isEqualTo(-1);
        }
      }
    }
    FILES.delete(directory);
  }

  @Test
  void aListingIsInNameOrderAndAgreesWithDescribe() throws IOException {
    String directory = store.freshDirectory();
    assertThat(FILES.describe(directory).orElseThrow().directory()).isTrue();
    assertThat(FILES.list(directory)).isEmpty();
    FILES.makeDirectory(directory + "/b/c");
    Store.write(directory + "/c", new byte[3]);
    Store.write(directory + "/a", new byte[5]);
    assertThat(FILES.list(directory + "/")).extracting(Entry::name).containsExactly("a", "b", "c");
    assertThat(FILES.list(directory))
        .extracting(Entry::directory)
        .containsExactly(false, true, false);
    assertThat(FILES.describe(directory + "/a")).contains(FILES.list(directory).getFirst());
  }

  @Test
  void whatIsMissingIsNotAnErrorUntilItIsOpened() throws IOException {
    String missing = store.freshLocation();
    assertThat(FILES.describe(missing)).isEmpty();
    assertThat(FILES.list(missing)).isEmpty();
    FILES.delete(missing);
    assertThatThrownBy(() -> FILES.open(missing)).isInstanceOf(NoSuchFileException.class);
    assertThatThrownBy(() -> FILES.move(Map.of(missing, missing + "2")))
        .isInstanceOf(NoSuchFileException.class);
    if (store != Store.S3) {
      assertThatThrownBy(() -> FILES.create(missing + "/file")).isInstanceOf(IOException.class);
      assertThat(FILES.describe(missing)).isEmpty();
    }
  }

  @Test
  void aMoveReplacesItsTargetsAndCanBeRepeated() throws IOException {
    String directory = store.freshDirectory();
    FILES.makeDirectory(directory + "/_staged");
    Store.write(directory + "/7", new byte[9]);
    Map<String, String> moves = new HashMap<>();
    for (byte file = 0; file < 40; file++) {
      Store.write(directory + "/_staged/" + file, new byte[] {file});
      moves.put(directory + "/_staged/" + file, directory + "/" + file);
    }
    FILES.move(moves);
    FILES.move(moves);
    assertThat(FILES.list(directory + "/_staged")).isEmpty();
    assertThat(FILES.list(directory)).hasSize(41);
    assertThat(Store.read(directory + "/7")).containsExactly(7);
  }

  @Test
  void aMovedFileIsToldFromAnotherOfItsLength() throws IOException {
    String directory = store.freshDirectory();
    // Large enough to be uploaded to S3 in parts, so that its copy has another tag.
    Store.write(directory + "/old", new byte[17_000_001]);
    Store.write(directory + "/staged", Store.randomBytes(17_000_001));
    String version = FILES.describe(directory + "/staged").orElseThrow().version();
    for (String source : new String[] {"staged", "old"}) {
      FILES.move(Map.of(directory + "/" + source, directory + "/part"));
      Entry part = FILES.describe(directory + "/part").orElseThrow();
      assertThat(FILES.isMovedFrom(part, version)).isEqualTo(source.equals("staged"));
    }
    FILES.delete(directory);
  }

  @Test
  void deletingADirectoryLeavesSimilarNamesAlone() throws IOException {
    String directory = store.freshDirectory();
    FILES.makeDirectory(directory + "/job/inner");
    Store.write(directory + "/job/inner/file", new byte[1]);
    Store.write(directory + "/job2", new byte[1]);
    FILES.delete(directory + "/job");
    assertThat(FILES.list(directory)).extracting(Entry::name).containsExactly("job2");
  }

  @Test
  void aGeneratedGraphReadsBackInSplits() throws IOException {
    String recipe = "generated:web?links=200K";
    String directory = store.freshLocation();
    new GraphWriter(FILES, GraphRecipe.parse(recipe), false)
        .write(directory, new GraphWriter.Layout(0, 1, 3, true, Compression.NONE), false);
    assertThat(Arrays.mismatch(Store.links(directory, 300_000), Store.links(recipe, 1 << 30)))
        .isEqualTo(-1);
  }
}
