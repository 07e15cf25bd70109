package tessera.formats.hdfs;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider;
import org.apache.hadoop.hdfs.server.namenode.ha.ObserverReadProxyProvider;
import org.junit.jupiter.api.Test;

class HadoopSettingsTest {
  @Test
  void readsDoNotGoToAnObserverThatMayLag() {
    Configuration site = new Configuration(false);
    site.set("dfs.client.failover.proxy.provider.site", ObserverReadProxyProvider.class.getName());
    site.set("dfs.client.failover.proxy.provider.routed", "a.router.Provider");
    HadoopSettings.avoidStaleReads(site);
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
