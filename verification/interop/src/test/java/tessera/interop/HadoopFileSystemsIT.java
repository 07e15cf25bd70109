package tessera.interop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.interop.Store.FILES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.api.BadInputException;

/** File systems that only a site's settings, or its own jars, make known to Hadoop's client. */
class HadoopFileSystemsIT {
  private static final Path HOME = Path.of(System.getProperty("tessera.home"));

  private static final String SITE =
      """
      <configuration>
        <property><name>fs.viewfs.mounttable.site.link./crawl</name><value>%s</value></property>
        <property><name>fs.viewfs.mounttable.site.link./local</name><value>file://%s</value></property>
        <property><name>fs.custom.impl</name><value>Connector</value></property>
      </configuration>
      """;

  private static final String CONNECTOR =
      """
      import org.apache.hadoop.fs.*;

      public class Connector extends RawLocalFileSystem {
        @Override
        public FileStatus getFileStatus(Path path) throws java.io.IOException {
          FileStatus local = super.getFileStatus(path);
          return new FileStatus(local.getLen(), local.isDirectory(), 1, 1 << 20, 0, path);
        }

        @Override
        public FileStatus[] listStatus(Path file) throws java.io.IOException {
          return new FileStatus[] {getFileStatus(file)};
        }

        @Override
        public java.net.URI getUri() {
          return java.net.URI.create("custom://bucket");
        }
      }
      """;

  @TempDir Path scratch;

  @Test
  void aJobReadsThroughViewFsAndAConnectorAndWritesThroughViewFs() throws Exception {
    String hdfs = Store.HDFS.freshDirectory();
    Files.writeString(scratch.resolve("core-site.xml"), SITE.formatted(hdfs, scratch));
    Path source = Files.writeString(scratch.resolve("Connector.java"), CONNECTOR);
    String hadoop = HOME.resolve("lib/optional/hadoop-client-api.jar").toString();
    assertThat(
            ToolProvider.getSystemJavaCompiler().run(null, null, null, "-cp", hadoop, source + ""))
        .isZero();
    FILES.makeDirectory(hdfs + "/day=1");
    Store.write(hdfs + "/day=1/edges", "1 2\n".getBytes(UTF_8));
    Files.writeString(scratch.resolve("mounted"), "2 3\n");
    Files.writeString(scratch.resolve("connected"), "3 4\n");

    ProcessBuilder job =
        Machine.command(
            HOME.resolve("tessera"),
            "run",
            "components",
            "--workers=1",
            "--partitions=1",
            "--input=viewfs://site/crawl/day=*/",
            "--input=viewfs://site/local/mounted",
            "--input=custom://bucket" + scratch + "/connected",
            "--checkpoints=viewfs://site/crawl/saved",
            "--checkpoint-every=1",
            "--output=viewfs://site/crawl/out");
    job.environment().put("HADOOP_CONF_DIR", scratch.toString());
    job.environment().put("TESSERA_HADOOP_CLASSPATH", scratch.toString());
    Machine.run(job);
    assertThat(FILES.describe(hdfs + "/out/_SUCCESS")).isPresent();
    assertThat(
            new String(Store.read(FILES.list(hdfs + "/out").getLast().location()), UTF_8).lines())
        .containsExactlyInAnyOrder("1 1", "2 1", "3 1", "4 1");
  }

  @Test
  void webHdfsIsRefusedWithTheJarThatItLacks() throws IOException {
    String location = HdfsCluster.overHttp(Store.HDFS.freshDirectory());
    assertThatThrownBy(() -> FILES.describe(location))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("TESSERA_HADOOP_CLASSPATH", "hadoop-client-minicluster");
  }

  @Test
  void aSchemeWithoutItsConnectorIsRefusedWithTheWayToAddOne() {
    for (String location :
        new String[] {"gs://bucket/edges", "abfs://a@b.example/edges", "x://y"}) {
      assertThatThrownBy(() -> FILES.describe(location))
          .isInstanceOf(BadInputException.class)
          .hasMessageContaining("TESSERA_HADOOP_CLASSPATH");
    }
  }
}
