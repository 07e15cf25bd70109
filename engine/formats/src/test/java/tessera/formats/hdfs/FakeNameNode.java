package tessera.formats.hdfs;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.apache.hadoop.fs.FsServerDefaults;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.security.AccessControlException;
import org.apache.hadoop.util.DataChecksum;

/** Gives each block the first three DataNodes that are not excluded, the favoured first. */
final class FakeNameNode implements InvocationHandler {
  private final List<DatanodeInfo> dataNodes;
  int abandoned;
  short defaultCopies = 3;
  boolean isSuperuser = true;

  /** Where a file's one block is, each time that is asked. The last stays. */
  final Deque<LocatedBlock> reports = new ArrayDeque<>();

  FakeNameNode(DatanodeInfo... dataNodes) {
    this.dataNodes = List.of(dataNodes);
  }

  static DatanodeInfo dataNode(int number, String rack) {
    return new DatanodeInfo.DatanodeInfoBuilder()
        .setIpAddr("10.0.0." + number)
        .setHostName("host" + number)
        .setDatanodeUuid("node" + number)
        .setNetworkLocation(rack)
        .build();
  }

  ClientProtocol protocol() {
    return (ClientProtocol)
        Proxy.newProxyInstance(
            ClientProtocol.class.getClassLoader(), new Class<?>[] {ClientProtocol.class}, this);
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] arguments) throws IOException {
    return switch (method.getName()) {
      case "addBlock" -> addBlock(BlockRequest.of(arguments));
      case "abandonBlock" -> abandoned++;
      case "getFileInfo" -> new HdfsFileStatus.Builder().replication(3).build();
      case "getServerDefaults" ->
          new FsServerDefaults(1, 1, 1, defaultCopies, 1, false, 0, DataChecksum.Type.CRC32C);
      case "getDatanodeReport" -> {
        if (!isSuperuser) {
          throw new RemoteException(
              AccessControlException.class.getName(), "Superuser privilege is required");
        }
        yield dataNodes.toArray(DatanodeInfo[]::new);
      }
      case "getBlockLocations" -> {
        LocatedBlock block = reports.size() > 1 ? reports.removeFirst() : reports.getFirst();
        yield new LocatedBlocks(1, false, List.of(block), block, true, null, null);
      }
      default -> throw new UnsupportedOperationException(method.getName());
    };
  }

  private LocatedBlock addBlock(BlockRequest request) throws IOException {
    DatanodeInfo[] chosen =
        dataNodes.stream()
            .filter(node -> !request.excluded().contains(node))
            .sorted(Comparator.comparing(node -> !request.favoured().contains(node.getXferAddr())))
            .limit(3)
            .toArray(DatanodeInfo[]::new);
    if (chosen.length == 0) {
      throw new RemoteException(IOException.class.getName(), "no DataNode is left");
    }
    return new LocatedBlock(new ExtendedBlock("pool", 1), chosen);
  }
}
