package tessera.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.core.listing.InputListing;
import tessera.core.listing.ListedFiles;
import tessera.core.listing.Lister;
import tessera.core.spi.FileStore;
import tessera.core.spi.FileStore.Entry;
import tessera.formats.local.LocalFileStore;
import tessera.formats.records.RecordFiles;
import tessera.protocol.Volumes;

/** A recorded listing of real directories, and the identities that go with it. */
class RecordedListingTest {
  private final FileStore store = new LocalFileStore();
  @TempDir Path top;

  @ParameterizedTest
  @ValueSource(strings = {"days", "days/*", "days/*/", "d*/[12]/*.txt", "days/1/a.txt"})
  void listingGivesTheSameSplitsWhenTheFilesAreOutOfSight(String input) throws IOException {
    write("days/1/a.txt");
    write("days/2/b.txt");
    write("days/2/_SUCCESS");
    Files.createSymbolicLink(top.resolve("days/3"), write("elsewhere/c.txt").getParent());
    String location = top + "/" + input;
    List<Split> live = split(store, location);
    FileStore listed = listed(location, Volumes.NONE);

    Files.move(top.resolve("days"), top.resolve("away"));
    write("days/1/added.txt");

    assertThat(split(listed, location)).isNotEmpty().isEqualTo(live);
  }

  @Test
  void missingFileIsGoneOnlyIfItsDirectoryIsNotABareOneInPlaceOfTheRecorded() throws IOException {
    String file = write("mount/days/a.txt").toString();
    FileStore listed = listed(top + "/mount/days", Volumes.above(List.of(file), store.mounts()));

    Files.move(top.resolve("mount"), top.resolve("away"));
    Files.createDirectory(top.resolve("mount"));
    assertThatThrownBy(() -> listed.open(file)).isInstanceOf(Volumes.MissingException.class);

    Files.delete(top.resolve("mount"));
    Files.move(top.resolve("away"), top.resolve("mount"));
    listed.open(file).close();

    store.delete(top + "/mount/days");
    assertThatThrownBy(() -> listed.open(file)).hasMessageContaining("no such file");
  }

  @Test
  void millionObjectsTakePagesOfUnderAMegabyte() throws IOException {
    Random random = new Random(1);
    Map<String, List<Entry>> children = new TreeMap<>();
    for (int day = 0; day < 10; day++) {
      String directory = "s3://crawl/day=" + day + "/";
      List<Entry> files = new ArrayList<>();
      for (int part = 0; part < 100_000; part++) {
        int bytes = random.nextInt(1 << 28);
        String tag = Long.toHexString(random.nextLong()) + Long.toHexString(random.nextLong());
        files.add(
            new Entry(directory + "part-" + (100_000 + part), false, bytes, bytes + "-" + tag));
      }
      children.put(directory, files);
    }
    InputListing listing = new InputListing(children, Map.of(), Volumes.NONE);

    List<byte[]> pages = listing.encode();

    assertThat(pages).allMatch(page -> page.length < 1 << 20);
    assertThat(pages.stream().mapToLong(page -> page.length).sum()).isLessThan(32_000_000);
    assertThat(InputListing.decode(pages).equals(listing)).isTrue();
  }

  private FileStore listed(String location, Volumes volumes) throws IOException {
    Lister lister = new Lister(store, /* ownStaging= */ "");
    assertThat(lister.filesOf(new Lister.Source(location, Optional.empty()))).isNotEmpty();
    InputListing recorded = InputListing.decode(lister.listing(Volumes.NONE).encode());
    return new ListedFiles(store, recorded, volumes, /* loaded= */ true);
  }

  private static List<Split> split(FileStore files, String location) throws IOException {
    return new RecordFiles(files).split(FileInput.of(location), 100);
  }

  private Path write(String name) throws IOException {
    Path file = top.resolve(name);
    store.makeDirectory(String.valueOf(file.getParent()));
    return Files.writeString(file, "1 2\n");
  }
}
