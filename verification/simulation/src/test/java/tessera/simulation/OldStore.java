package tessera.simulation;

import java.util.Map;
import tessera.protocol.Wire;
import tessera.testkit.cluster.Cluster;

/** Makes a stopped cluster's metadata pass for that of another build. */
final class OldStore {
  private record Head(int format, long revision) {}

  private OldStore() {}

  static void setFormat(Cluster cluster, int format) {
    Map<String, byte[]> metadata = cluster.ensemble().metadata();
    long revision = Wire.decode(Head.class, metadata.get("head")).revision;
    metadata.put("head", Wire.encode(Head.class, new Head(format, revision)));
  }
}
