package tessera.formats.hdfs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider;
import org.apache.hadoop.hdfs.server.namenode.ha.ObserverReadProxyProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HadoopSettingsTest {
  @Test
  void readsDoNotGoToAnObserverThatMayLag(@TempDir Path directory) throws IOException {
    Configuration stated = new Configuration(false);
    stated.set(
        "dfs.client.failover.proxy.provider.site", ObserverReadProxyProvider.class.getName());
    stated.set("dfs.client.failover.proxy.provider.routed", "a.router.Provider");
    try (OutputStream file = Files.newOutputStream(directory.resolve("hdfs-site.xml"))) {
      stated.writeXml(file);
    }
    Configuration site = HadoopSettings.load(Optional.of(directory), /* onlyForHdfs= */ true);
    assertThat(site.get("dfs.client.failover.proxy.provider.site"))
        .isEqualTo(ConfiguredFailoverProxyProvider.class.getName());
    assertThat(site.get("dfs.client.failover.proxy.provider.routed"))
        .isEqualTo("a.router.Provider");
    assertThat(site.get("dfs.client.failover.observer.auto-msync-period.routed")).isEqualTo("0ms");
  }

  @Test
  void hadoopsDefaultIsNotAStatedNumberOfCopies() {
    Configuration site = new HdfsConfiguration();
    assertThat(HadoopSettings.statesCopies(site)).isFalse();
    site.set("dfs.replication", "3");
    assertThat(HadoopSettings.statesCopies(site)).isTrue();
  }
}
