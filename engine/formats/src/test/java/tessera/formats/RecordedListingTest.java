package tessera.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.FileInput;
import tessera.api.Input;
import tessera.core.input.Split;
import tessera.core.listing.FirstListing;
import tessera.core.listing.InputListing;
import tessera.core.listing.InputVolumes;
import tessera.core.listing.ListedFiles;
import tessera.core.listing.Lister;
import tessera.core.spi.FileStore;
import tessera.core.spi.FileStore.Entry;
import tessera.core.step.Steps;
import tessera.formats.local.LocalFileStore;
import tessera.formats.records.RecordFiles;
import tessera.internal.volume.MountTable;
import tessera.protocol.Placement;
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
    Files.writeString(write("days/2/_SUCCESS"), "{\"committer\": \"magic\"}");
    Files.writeString(
        write("days/1/_SUCCESS"),
        "{\"job\":\"j\",\"claim\":\"1\",\"files\":[\"a.txt\"],\"bytes\":[4],\"crc32c\":[\"0000000a\"]}\n");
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

  /** Afterwards the driver sees all that the workers see, so no comparison could show the gap. */
  @Test
  void mountThatComesJustAfterItsDirectoryWasListedLeavesNothingOut() throws IOException {
    write("days/1/a.txt");
    String point = Files.createDirectory(top.resolve("days/2")).toRealPath().toString();
    List<String> mountinfo = new ArrayList<>(List.of("1 0 8:1 / / rw - ext4 /dev/a rw"));
    InvocationHandler withTable =
        (_, method, arguments) ->
            method.getName().equals("mounts")
                ? new MountTable("leader", mountinfo, List.of())
                : method.invoke(store, arguments);
    Class<?>[] type = {FileStore.class};
    var files = (FileStore) Proxy.newProxyInstance(getClass().getClassLoader(), type, withTable);
    Steps mounting =
        new Steps() {
          @Override
          public Placement placement() {
            throw new UnsupportedOperationException();
          }

          @Override
          @SuppressWarnings("NullAway") // The step uses no threads.
          public byte[] run(byte[] common, Map<Integer, byte[]> own) {
            try {
              if (mountinfo.size() == 1) {
                write("days/2/b.txt");
                mountinfo.add("2 1 0:9 / " + point + " rw - nfs4 a:/export rw");
              }
              return InputVolumes.step(files, common).finish(null);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
        };

    InputListing listing =
        new FirstListing(files, Volumes.NONE, "", mounting)
            .take(List.of(new Days(0, "days", List.of(top + "/days"))), Optional.empty())
            .listing();

    assertThat(
            new ListedFiles(store, listing, Volumes.NONE, true, new ListedFiles.KnownBlocks())
                .list(top + "/days/2"))
        .map(Entry::name)
        .containsExactly("b.txt");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "iceberg3/metadata/v8.metadata.json",
        "delta/_delta_log/00000000000000000007.json"
      })
  void aCommitAfterTheListingIsNoPartOfTheInput(String commit) throws IOException {
    try (ZipFile zip = new ZipFile("src/test/tables/tables.zip")) {
      for (var entry : zip.stream().filter(each -> !each.isDirectory()).toList()) {
        Files.write(write(entry.getName()), zip.getInputStream(entry).readAllBytes());
      }
    }
    String table = top + "/" + commit.substring(0, commit.indexOf('/'));
    Files.move(top.resolve(commit), top.resolve("later"));
    List<Split> before = split(store, table);
    FileStore listed = listed(table, Volumes.NONE);

    Files.move(top.resolve("later"), top.resolve(commit));

    assertThat(split(listed, table)).isEqualTo(before).isNotEqualTo(split(store, table));
  }

  private record Days(int index, String name, List<String> locations) implements Input<Void> {}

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
    List<Entry> files = lister.filesOf(new Lister.Source(location, Optional.empty()));
    assertThat(files).isNotEmpty();
    lister.pinMarkersOf(files);
    InputListing recorded = InputListing.decode(lister.listing(Volumes.NONE).encode());
    return new ListedFiles(
        store, recorded, volumes, /* loaded= */ true, new ListedFiles.KnownBlocks());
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
