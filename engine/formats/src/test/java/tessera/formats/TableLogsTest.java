package tessera.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.hadoop.HadoopTables;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.FileInput;
import tessera.api.Input;
import tessera.core.listing.FirstListing;
import tessera.core.listing.InputListing;
import tessera.core.listing.InputVolumes;
import tessera.core.listing.ListedFiles;
import tessera.core.listing.TablePins;
import tessera.core.spi.FileStore;
import tessera.core.step.Steps;
import tessera.formats.local.LocalFileStore;
import tessera.formats.records.RecordFiles;
import tessera.formats.records.TableLog;
import tessera.protocol.Placement;
import tessera.protocol.Volumes;

/** Which files of a table are read, while its writers commit. No file of data is opened. */
class TableLogsTest {
  private static final Schema SCHEMA =
      new Schema(Types.NestedField.optional(1, "src", Types.LongType.get()));

  private static final String TWO_LOGS = "both a Delta and an Iceberg log";
  private static final String CATALOG = "its catalog names";

  private final FileStore store = new LocalFileStore();
  private final HadoopTables tables = new HadoopTables(new Configuration());
  private int deltaVersion;
  private int appended;
  @TempDir Path root;

  @Test
  void changesSinceASnapshotOfAReplacedTableAreRefused() throws IOException {
    long monday = append(iceberg(), "a");
    tables
        .newReplaceTableTransaction(
            root.toString(), SCHEMA, PartitionSpec.unpartitioned(), Map.of(), true)
        .commitTransaction();

    assertThatThrownBy(() -> addedSince(monday)).hasMessageContaining("not in the table's history");
  }

  @Test
  void changesGoByWhatASnapshotDidAndNotByItsName() throws IOException {
    Table table = iceberg();
    long monday = append(table, "a");
    table.updateSpec().addField("src").commit();
    DataFile b =
        DataFiles.builder(table.spec())
            .withPath(data("b").location())
            .withFileSizeInBytes(20)
            .withRecordCount(1)
            .withPartitionPath("src=2")
            .build();
    table.newReplacePartitions().addFile(b).commit();
    table.newDelete().deleteFromRowFilter(Expressions.alwaysFalse()).commit();
    table.newRewrite().deleteFile(data("a")).addFile(data("compacted")).commit();
    append(table, "c");
    assertThat(addedSince(monday)).containsExactly("b", "c");

    table.newDelete().deleteFile(data("c")).commit();
    assertThatThrownBy(() -> addedSince(monday)).hasMessageContaining("deleted or changed rows");
  }

  @Test
  void listedSnapshotOutlastsItsFileOfMetadata() throws IOException {
    Table table = iceberg();
    table
        .updateProperties()
        .set("write.metadata.delete-after-commit.enabled", "true")
        .set("write.metadata.previous-versions-max", "1")
        .commit();
    append(table, "a");
    FirstListing.Taken taken = list(store);
    for (String name : List.of("b", "c", "d")) {
      append(table, name);
    }

    assertThat(read(recorded(taken))).containsExactly("a");
  }

  @Test
  void onlyTheFilesOfTheSnapshotMustStay() throws IOException {
    commitToDelta("a");
    data("orphan");
    FirstListing.Taken taken = list(store);

    Files.delete(root.resolve("orphan.parquet"));
    assertThat(read(doubted(taken))).containsExactly("a");
    Files.delete(root.resolve("a.parquet"));
    assertThatThrownBy(() -> read(doubted(taken))).hasMessageContaining("a.parquet: no such file");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tableThatGainsACommitAfterEveryListingIsReadAtOneSnapshot(boolean isDelta)
      throws IOException {
    Optional<Table> table = isDelta ? Optional.empty() : Optional.of(iceberg());
    appendNext(table);
    InvocationHandler busy =
        (_, method, arguments) -> {
          Object answer = method.invoke(store, arguments);
          if (method.getName().equals("list")) {
            appendNext(table);
          }
          return answer;
        };
    Class<?>[] type = {FileStore.class};

    var taken = list((FileStore) Proxy.newProxyInstance(getClass().getClassLoader(), type, busy));

    assertThat(read(recorded(taken))).containsExactly("0", "1");
  }

  @Test
  void tableThatMovedFromDeltaIsReadByTheLogThatIsNamed() throws IOException {
    commitToDelta("a");
    Table table = iceberg();
    append(table, "a");
    assertThat(readOnlyAs("/metadata/v2.metadata.json", TWO_LOGS)).containsExactly("a");

    append(table, "b");
    assertThat(readOnlyAs("/metadata/v3.metadata.json", TWO_LOGS)).containsExactly("a", "b");
  }

  @Test
  void icebergLogThatLagsBehindDeltaIsPassedOverIfDeltasIsNamed() throws IOException {
    commitToDelta("a");
    commitToDelta("b");
    append(iceberg(), "a");

    assertThat(readOnlyAs("/_delta_log", TWO_LOGS)).containsExactly("a", "b");
  }

  @Test
  void twoLogsThatHaveDivergedAreRefusedUnlessOneIsNamed() throws IOException {
    commitToDelta("a");
    Table table = iceberg();
    append(table, "a");
    append(table, "b");
    commitToDelta("c");

    assertThatThrownBy(() -> read(store)).hasMessageContaining(TWO_LOGS);
    assertThat(read(store, "/_delta_log", TableLog.Query.ALL)).containsExactly("a", "c");
    assertThat(read(store, "/metadata/v3.metadata.json", TableLog.Query.ALL))
        .containsExactly("a", "b");
  }

  @Test
  void commitThatItsWriterWithdrewIsNeverRead() throws IOException {
    Table table = iceberg();
    append(table, "a");
    append(table, "failed");
    Files.delete(Path.of(table.currentSnapshot().manifestListLocation()));
    rename("v1", "00000-a");
    rename("v2", "00001-a");
    rename("v3", "00001-b");
    assertThat(readOnlyAs("/metadata/00001-a.metadata.json", CATALOG)).containsExactly("a");

    rename("00001-b", "00002-b");
    assertThatThrownBy(() -> read(store)).hasMessageContaining("its catalog names");
  }

  /** A catalog numbers the commits of a table that was registered with it from 0. */
  @Test
  void tableThatMovedIntoACatalogIsReadAtTheCatalogsCommit() throws IOException {
    Table table = iceberg();
    append(table, "a");
    append(table, "b");
    rename("v3", "00000-a");

    assertThat(readOnlyAs("/metadata/00000-a.metadata.json", CATALOG)).containsExactly("a", "b");
  }

  @Test
  void droppedTableWithHigherNumbersIsNotTakenForItsSuccessor() throws IOException {
    append(iceberg(), "dropped");
    rename("v1", "00006-a");
    rename("v2", "00007-a");
    Files.delete(root.resolve("metadata/version-hint.text"));
    append(iceberg(), "new");
    rename("v1", "00000-b");
    rename("v2", "00001-b");

    assertThatThrownBy(() -> read(store)).hasMessageContaining("its catalog names");
  }

  @Test
  void filesOfATableAreFoundWhereverTheyLieAndWhateverTheirFormat() throws IOException {
    Table table = iceberg();
    FileStore.Entry directory = store.describe(root.toString()).orElseThrow();
    assertThat(TablePins.installed().filesOf(store, directory)).isEmpty();

    append(table, "a");
    DataFile added =
        DataFiles.builder(table.spec())
            .withPath("/elsewhere/part-00000.orc")
            .withFileSizeInBytes(20)
            .withRecordCount(1)
            .build();
    table.newAppend().appendFile(added).commit();

    assertThat(TablePins.installed().filesOf(store, directory))
        .containsExactlyInAnyOrder(root + "/a.parquet", added.location());
  }

  private Table iceberg() {
    return tables.create(SCHEMA, root.toString());
  }

  private long append(Table table, String name) throws IOException {
    table.newAppend().appendFile(data(name)).commit();
    return table.currentSnapshot().snapshotId();
  }

  private void appendNext(Optional<Table> iceberg) throws IOException {
    String name = String.valueOf(appended++);
    if (iceberg.isPresent()) {
      append(iceberg.get(), name);
    } else {
      commitToDelta(name);
    }
  }

  private DataFile data(String name) throws IOException {
    return DataFiles.builder(PartitionSpec.unpartitioned())
        .withPath(Files.write(root.resolve(name + ".parquet"), new byte[20]).toString())
        .withFileSizeInBytes(20)
        .withRecordCount(1)
        .build();
  }

  private void commitToDelta(String name) throws IOException {
    data(name);
    String creation =
        """
        {"protocol":{"minReaderVersion":1,"minWriterVersion":2}}
        {"metaData":{"id":"t","format":{"provider":"parquet","options":{}},"partitionColumns":[],\
        "configuration":{},"schemaString":"{'type':'struct','fields':[\
        {'name':'src','type':'long','nullable':true,'metadata':{}}]}"}}
        """
            .replace("'", "\\\"");
    String addition =
        """
        {"add":{"path":"%s.parquet","partitionValues":{},"size":20,"modificationTime":0,"dataChange":true}}
        """
            .formatted(name);
    Files.writeString(
        Files.createDirectories(root.resolve("_delta_log"))
            .resolve(String.format(Locale.ROOT, "%020d.json", deltaVersion)),
        (deltaVersion == 0 ? creation : "") + addition);
    deltaVersion++;
  }

  private void rename(String from, String to) throws IOException {
    Files.deleteIfExists(root.resolve("metadata/." + from + ".metadata.json.crc"));
    Files.move(
        root.resolve("metadata/" + from + ".metadata.json"),
        root.resolve("metadata/" + to + ".metadata.json"));
  }

  private record Fetches(int index, String name, List<String> locations) implements Input<Void> {}

  private List<Fetches> inputs() {
    return List.of(new Fetches(0, "fetches", List.of(root.toString())));
  }

  private FirstListing.Taken list(FileStore files) throws IOException {
    Steps oneWorker =
        new Steps() {
          @Override
          public Placement placement() {
            throw new UnsupportedOperationException();
          }

          @Override
          @SuppressWarnings("NullAway") // The step uses no threads.
          public byte[] run(byte[] common, Map<Integer, byte[]> own) {
            try {
              return InputVolumes.step(store, common).finish(null);
            } catch (IOException e) {
              throw new AssertionError(e);
            }
          }
        };
    return new FirstListing(files, Volumes.NONE, "", oneWorker).take(inputs(), Optional.empty());
  }

  private ListedFiles recorded(FirstListing.Taken taken) throws IOException {
    InputListing listing = InputListing.decode(taken.pages());
    return new ListedFiles(
        store, listing, Volumes.NONE, /* loaded= */ true, new ListedFiles.KnownBlocks());
  }

  private ListedFiles doubted(FirstListing.Taken taken) throws IOException {
    ListedFiles files = recorded(taken);
    files.requireNoneGone(inputs());
    return files;
  }

  private List<String> addedSince(long snapshot) throws IOException {
    return read(store, "", new TableLog.Query(Optional.empty(), Optional.of(snapshot)));
  }

  /** The table's directory must be refused for this cause. */
  private List<String> readOnlyAs(String below, String cause) throws IOException {
    assertThatThrownBy(() -> read(store)).hasMessageContaining(cause);
    return read(store, below, TableLog.Query.ALL);
  }

  private List<String> read(FileStore files) throws IOException {
    return read(files, "", TableLog.Query.ALL);
  }

  private List<String> read(FileStore files, String below, TableLog.Query query)
      throws IOException {
    return new RecordFiles(files)
        .split(FileInput.of(root + below), query, 1 << 20, /* mayBeEmpty= */ true).stream()
            .map(split -> split.location().replaceAll(".*/|\\.parquet", ""))
            .toList();
  }
}
