package tessera.formats.hdfs;

import static java.util.Map.entry;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.security.UserGroupInformation;

/** Hadoop's settings: the site's own files, from where Hadoop looks, over a few better defaults. */
public final class HadoopSettings {
  private static final int PACKET_BYTES = 256 << 10;

  private static final Map<String, String> DEFAULTS =
      Map.ofEntries(
          // Closing a file polls the NameNode, by default after 400 ms. Poll sooner and as long.
          entry("dfs.client.block.write.locateFollowingBlock.initial.delay.ms", "2"),
          entry("dfs.client.block.write.locateFollowingBlock.max.delay.ms", "250"),
          entry("dfs.client.block.write.locateFollowingBlock.retries", "240"),
          // Hadoop would go on with two of three DataNodes even where another could stand in.
          entry("dfs.client.block.write.replace-datanode-on-failure.policy", "ALWAYS"),
          // A cluster with no DataNode to spare may finish a block with two copies.
          entry("dfs.client.block.write.replace-datanode-on-failure.min-replication", "2"),
          // Each packet costs every DataNode an acknowledgement.
          entry("dfs.client-write-packet-size", Integer.toString(PACKET_BYTES)),
          entry("dfs.client.write.max-packets-in-flight", Integer.toString(packetsInFlight())),
          // Packets are reused, or all output would pass through the heap as garbage. A stream that
          // is given up never returns its packets, so their number must not be limited.
          entry("dfs.client.write.byte-array-manager.enabled", "true"),
          entry("dfs.client.write.byte-array-manager.count-threshold", "1"),
          entry("dfs.client.write.byte-array-manager.count-limit", "2000000000"),
          // A signal waits for a commit, which must still reach its store.
          entry("fs.automatic.close", "false"),
          entry("dfs.client.retry.window.base", "500"),
          entry("dfs.client.max.block.acquire.failures", "6"),
          // Finding a user's groups would start a shell, and only servers use them.
          entry("hadoop.security.group.mapping", "org.apache.hadoop.security.NullGroupsMapping"));

  private static final String PROXY_PROVIDER = "dfs.client.failover.proxy.provider.";
  private static final String PROVIDERS = "org.apache.hadoop.hdfs.server.namenode.ha.";
  private static final Map<String, String> WITHOUT_OBSERVERS =
      Map.of(
          PROVIDERS + "ObserverReadProxyProvider", PROVIDERS + "ConfiguredFailoverProxyProvider",
          PROVIDERS + "ObserverReadProxyProviderWithIPFailover",
              PROVIDERS + "IPFailoverProxyProvider");

  /** It warns that Hadoop's native library is missing, which a client does not need. */
  private static final Logger NATIVE_CODE =
      Logger.getLogger("org.apache.hadoop.util.NativeCodeLoader");

  /**
   * It logs the stack of a refusal that it then throws, even the standby NameNode's routine one.
   */
  private static final Logger RPC_CLIENT = Logger.getLogger("org.apache.hadoop.ipc.Client");

  /** It logs the stack of every read that is given up while it connects. */
  private static final Logger BLOCK_READERS =
      Logger.getLogger("org.apache.hadoop.hdfs.client.impl.BlockReaderFactory");

  private static boolean everLoaded;

  private HadoopSettings() {}

  /**
   * Runs the work unless Hadoop has been used, and holds any use back meanwhile. Two threads that
   * initialise the same classes in different orders can deadlock.
   */
  static synchronized void ifUnused(Callable<?> work) throws Exception {
    if (!everLoaded) {
      work.call();
    }
  }

  /**
   * Loads the settings.
   *
   * @param onlyForHdfs whether Hadoop's own XML files can be left out where a site has none of its
   *     own. They repeat the defaults in its code, but name the classes of other file systems
   */
  public static Configuration load(boolean onlyForHdfs) throws IOException {
    return load(siteDirectory(), onlyForHdfs);
  }

  static synchronized Configuration load(Optional<Path> site, boolean onlyForHdfs)
      throws IOException {
    everLoaded = true;
    NATIVE_CODE.setLevel(Level.SEVERE);
    RPC_CLIENT.setLevel(Level.SEVERE);
    BLOCK_READERS.setLevel(Level.SEVERE);
    Configuration defaults = new Configuration(false);
    DEFAULTS.forEach(defaults::set);
    Configuration settings = new HdfsConfiguration(site.isPresent() || !onlyForHdfs);
    settings.setClassLoader(HadoopSettings.class.getClassLoader());
    settings.addResource(defaults);
    for (String name : List.of("core-site.xml", "hdfs-site.xml")) {
      site.map(directory -> directory.resolve(name))
          .filter(Files::exists)
          .ifPresent(file -> settings.addResource(new org.apache.hadoop.fs.Path(file.toUri())));
    }
    try {
      UserGroupInformation.setConfiguration(settings);
      avoidStaleReads(settings);
    } catch (RuntimeException e) {
      // Hadoop reads the files only now, when a setting is first asked for.
      throw new IOException(
          "cannot use Hadoop's settings%s: %s"
              .formatted(site.map(directory -> " in " + directory).orElse(""), e.getMessage()),
          e);
    }
    return settings;
  }

  /**
   * One process must see at once what another has written, and an Observer NameNode may lag by
   * seconds. So reads go to the active NameNode, or behind a router, wait for the observer.
   */
  private static void avoidStaleReads(Configuration settings) {
    settings
        .getPropsWithPrefix(PROXY_PROVIDER)
        .forEach(
            (service, provider) -> {
              settings.set(
                  PROXY_PROVIDER + service,
                  WITHOUT_OBSERVERS.getOrDefault(provider.strip(), provider));
              settings.set("dfs.client.failover.observer.auto-msync-period." + service, "0ms");
            });
  }

  /** Room for a row group of Parquet, so that the next is encoded while that one travels. */
  private static int packetsInFlight() {
    Runtime jvm = Runtime.getRuntime();
    return Math.clamp(jvm.maxMemory() / 32 / jvm.availableProcessors() / PACKET_BYTES, 20, 68);
  }

  /** Whether the site says how many copies a file has, and does not leave that to Hadoop. */
  static boolean statesCopies(Configuration settings) {
    String[] sources = settings.getPropertySources("dfs.replication");
    return sources != null && !List.of(sources).equals(List.of("hdfs-default.xml"));
  }

  /** The directory with the site's own files, if there is one. */
  public static Optional<Path> siteDirectory() {
    String home = System.getenv("HADOOP_HOME");
    String inHome = home == null ? null : Path.of(home, "etc", "hadoop").toString();
    return Stream.of(System.getenv("HADOOP_CONF_DIR"), inHome, "/etc/hadoop/conf")
        .filter(Objects::nonNull)
        .map(Path::of)
        .filter(Files::isDirectory)
        .findFirst();
  }
}
