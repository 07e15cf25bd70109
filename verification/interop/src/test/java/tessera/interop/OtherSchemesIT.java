package tessera.interop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.interop.Store.FILES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.api.FileInput;
import tessera.core.spi.FileStore;
import tessera.formats.Storage;

/** A file is the same file, and as open or closed, under whichever scheme it is named. */
class OtherSchemesIT {
  private static final Path HOME = Path.of(System.getProperty("tessera.home"));

  @TempDir Path scratch;

  @Test
  void localFileBehindAFallbackOfViewFsCountsOnce() throws IOException {
    String viewed = Store.HADOOP.freshDirectory();
    Store.write(viewed + "/links", "1 2\n".getBytes(UTF_8));
    String local = viewed.replace("viewfs://fallback", "");
    FileInput both = FileInput.of(local).withLocations(List.of(viewed, local));

    assertThatThrownBy(() -> Storage.links(FILES).split(both, 100)).hasMessageContaining("twice");
    assertThat(Storage.links(FILES).split(viewed, 100)).hasSize(1);
  }

  @Test
  void fileInHdfsCountsOnceThroughWebHdfsAndViewFs() throws Exception {
    String hdfs = Store.HDFS.freshDirectory();
    FILES.makeDirectory(hdfs + "/in");
    Store.write(hdfs + "/in/links", "1 2\n".getBytes(UTF_8));
    String web = HdfsCluster.overHttp(hdfs);

    assertThat(countWords(hdfs, hdfs + "/in", web + "/in")).contains("twice");
    assertThat(countWords(hdfs, web + "/in", "viewfs://site/in")).contains("twice");
    assertThat(countWords(hdfs, web + "/in")).contains("Done");
  }

  @Test
  void openFileIsRefusedBehindAFallbackOfViewFs() throws Exception {
    String hdfs = Store.HDFS.freshDirectory();
    FILES.makeDirectory(hdfs + "/in");
    try (FileStore.Writer file = FILES.create(hdfs + "/in/open")) {
      file.write("word\n".repeat(1 << 18).getBytes(UTF_8));
      assertThat(countWords(hdfs, "viewfs://site/in")).contains("has not closed it");

      file.commit();
      assertThat(countWords(hdfs, "viewfs://site/in")).contains("Done");
    }
  }

  /** Runs a job, and returns what it printed. */
  private String countWords(String fallback, String... inputs) throws Exception {
    Files.writeString(
        scratch.resolve("core-site.xml"),
        "<configuration><property><name>fs.viewfs.mounttable.site.linkFallback</name><value>%s</value></property></configuration>"
            .formatted(fallback));
    ProcessBuilder job =
        Machine.command(HOME.resolve("tessera"), "run", "wordcount", "--workers=1", "--overwrite");
    job.command().add("--output=" + scratch + "/out");
    Stream.of(inputs).forEach(input -> job.command().add("--input=" + input));
    job.environment().put("HADOOP_CONF_DIR", scratch.toString());
    try (Stream<Path> jars = Files.list(Machine.TARGET.resolve("hdfs"))) {
      Path jar =
          jars.filter(each -> each.toString().contains("minicluster")).findFirst().orElseThrow();
      job.environment().put("TESSERA_HADOOP_CLASSPATH", jar.toString());
    }
    return new String(job.start().getInputStream().readAllBytes(), UTF_8);
  }
}
