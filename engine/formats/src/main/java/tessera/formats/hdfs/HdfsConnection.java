package tessera.formats.hdfs;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.HdfsKMSUtil;
import org.apache.hadoop.hdfs.NameNodeProxiesClient;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.security.UserGroupInformation;
import tessera.api.BadInputException;

/** This process's client of one HDFS cluster, and what it knows of the DataNodes. */
record HdfsConnection(DFSClient client, SuspectDataNodes suspects, NameNodeProxy proxy) {
  /** The authority is a NameNode or a name service, or empty for {@code fs.defaultFS}. */
  static HdfsConnection open(
      String authority, Configuration settings, Supplier<List<String>> slowHosts)
      throws IOException {
    String name = authority.isEmpty() ? settings.get("fs.defaultFS", "") : "hdfs://" + authority;
    if (!name.startsWith("hdfs://")) {
      throw new BadInputException(
          "hdfs:///: name the NameNode, as in hdfs://host:8020/, or set HADOOP_CONF_DIR");
    }
    try {
      return open(URI.create(name), settings, slowHosts);
    } catch (IllegalArgumentException e) {
      throw new BadInputException(name + ": not a known NameNode: " + e.getMessage());
    }
  }

  private static HdfsConnection open(
      URI cluster, Configuration settings, Supplier<List<String>> slowHosts) throws IOException {
    ClientProtocol nameNode =
        NameNodeProxiesClient.createProxyWithClientProtocol(settings, cluster, new AtomicBoolean())
            .getProxy();
    SuspectDataNodes suspects = new SuspectDataNodes(settings);
    NameNodeProxy proxy = new NameNodeProxy(nameNode, suspects, slowHosts);
    Object steered =
        Proxy.newProxyInstance(
            ClientProtocol.class.getClassLoader(), new Class<?>[] {ClientProtocol.class}, proxy);
    DFSClient client =
        new DFSClient(null, (ClientProtocol) steered, settings, null) {
          // A client that is handed its NameNode lacks the URI by which it would look this up.
          @Override
          public URI getKeyProviderUri() throws IOException {
            return HdfsKMSUtil.getKeyProviderUri(
                UserGroupInformation.getCurrentUser(),
                cluster,
                getServerDefaults().getKeyProviderUri(),
                settings);
          }
        };
    return new HdfsConnection(client, suspects, proxy);
  }
}
