package tessera.formats;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.BadInputException;
import tessera.api.Controller;
import tessera.api.FileInput;
import tessera.api.Job;
import tessera.api.Merge;
import tessera.api.Partitioner;
import tessera.api.Points;
import tessera.api.ServedTable;
import tessera.core.job.Arguments;
import tessera.core.job.Declarations;
import tessera.core.job.InputVersions;
import tessera.core.job.InputVersions.Digested;
import tessera.core.spi.Environment;
import tessera.core.spi.FileStore;
import tessera.core.spi.FileStore.Block;
import tessera.core.step.Steps;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.edges.NamedVertexFiles;
import tessera.protocol.Placement;

/** A serving job keeps the rules for its input that its record of digests shows. */
class KeptRulesTest {
  /** What the third release put last in every record. */
  private static final Digested THIRD = new Digested(new FileStore.Entry("", false, 0, ""), "");

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"a.parquet, PAR1, false", "a.tbz2, words, false", "a.txt, \ufeff\u041f, true"})
  void onlyAJobOfTheThirdReleaseStillReadsAsText(String name, String text, boolean wide)
      throws IOException {
    List<Digested> present = firstRecord();
    Files.write(directory.resolve(name), text.getBytes(wide ? UTF_16LE : UTF_8));
    FileInput input = Read.input(directory, "--max-bad-records", "1");

    for (FileStore files : driverAndWorker(List.of(THIRD))) {
      assertThat(files.keepsEarlierRules()).isFalse();
      assertThat(Read.numbers(files, input, 100, Columns.LINKS).lines()).isEmpty();
    }
    for (FileStore files : driverAndWorker(present)) {
      assertThatThrownBy(() -> Read.numbers(files, input, 100, Columns.LINKS))
          .isInstanceOf(BadInputException.class);
    }
  }

  @Test
  void onlyAJobOfTheThirdReleaseStillTakesAHiddenFileForItsVertices() throws IOException {
    List<Digested> present = firstRecord();
    Files.writeString(directory.resolve("cc-edges.txt"), "0 1\n");
    Read.addHadoopsChecksums(
        Files.writeString(directory.resolve("cc-vertices.txt"), "0 com.a\n1 com.b\n"), 512);
    FileInput input = Read.input(directory);

    for (FileStore files : driverAndWorker(List.of(THIRD))) {
      assertThat(new NamedVertexFiles(files).detect(input, Optional.empty())).isEmpty();
    }
    for (FileStore files : driverAndWorker(present)) {
      assertThat(new NamedVertexFiles(files).detect(input, Optional.empty())).isPresent();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "webhdfs://nn/a, true, true",
    "webhdfs://nn/a, false, false",
    "hdfs://nn/a, true, false"
  })
  void onlyAJobOfTheThirdReleaseStillReadsAnUnclosedFileThroughWebHdfs(
      String location, boolean third, boolean read) throws IOException {
    InvocationHandler handler =
        (_, method, arguments) ->
            switch (method.getName()) {
              case "keepsThirdRules" -> third;
              case "blocks" -> Map.of(location, List.of(new Block(4, List.of()), Block.UNCLOSED));
              default -> method.invoke(new OneFile("1 2\n3 4\n".getBytes(UTF_8)), arguments);
            };
    Class<?>[] types = {FileStore.class};
    var files =
        (FileStore) Proxy.newProxyInstance(FileStore.class.getClassLoader(), types, handler);

    if (read) {
      assertThat(Storage.links(files).split(location, 100)).hasSize(2);
    } else {
      assertThatThrownBy(() -> Storage.links(files).split(location, 100))
          .hasMessageContaining("has not closed");
    }
  }

  private List<Digested> firstRecord() throws IOException {
    InputVersions driver = new InputVersions(Storage.files(), /* listsAgain= */ false);
    return driver.digestInputs(job(), List.of(), stepsOn(driver));
  }

  /** Their stores at a recovery. */
  private List<FileStore> driverAndWorker(List<Digested> recorded) throws IOException {
    InputVersions driver = new InputVersions(Storage.files(), /* listsAgain= */ true);
    InputVersions worker = new InputVersions(Storage.files(), /* listsAgain= */ true);
    driver.recognise(job(), recorded, /* keepsFirstRules= */ false, stepsOn(worker));
    Environment none = new Environment(null, null, null, null, null, null);
    return List.of(driver.applyTo(none, "").files(), worker.applyTo(none, "").files());
  }

  private Declarations job() {
    Job job =
        (tables, options) -> {
          var _ = Points.declare(tables, "input", FileInput.from(options));
          ServedTable.declare(tables, tables.longs("counts", Partitioner.hash(), Merge.sum()));
          return Controller::serveForever;
        };
    return Declarations.of(job, new Arguments(List.of("--input", directory.toString()), "/"));
  }

  /** Steps that have no file to digest. */
  private static Steps stepsOn(InputVersions worker) {
    return new Steps() {
      @Override
      public Placement placement() {
        throw new UnsupportedOperationException();
      }

      @Override
      public byte[] run(byte[] common, Map<Integer, byte[]> own) {
        var _ = worker.step(common, new byte[0]);
        return new byte[0];
      }
    };
  }
}
