package tessera.formats.hdfs;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.security.UserGroupInformation;

/**
 * Loads and initialises most of the 2,500 classes that a first read or write of HDFS needs, which
 * takes a core one or two seconds. It sends nothing.
 */
public final class HdfsWarmup implements Callable<Boolean> {
  /** Hadoop's client connects only for its first call, and this one gets none. */
  private static final URI NOWHERE = URI.create("hdfs://127.0.0.1:1");

  /** Those that a client needs only then, and that bring many others with them. */
  private static final List<String> CLASSES =
      List.of(
          "hdfs.DFSInputStream",
          "hdfs.DFSOutputStream",
          "hdfs.DataStreamer",
          "hdfs.client.impl.BlockReaderFactory",
          "hdfs.client.impl.LeaseRenewer",
          "hdfs.protocol.datatransfer.PacketReceiver",
          "hdfs.protocol.datatransfer.PipelineAck",
          "hdfs.protocol.datatransfer.Sender",
          "hdfs.protocol.proto.ClientNamenodeProtocolProtos",
          "hdfs.protocol.proto.DataTransferProtos",
          "hdfs.protocolPB.PBHelperClient",
          "ipc.Client$Connection",
          "ipc.protobuf.IpcConnectionContextProtos",
          "ipc.protobuf.ProtobufRpcEngine2Protos",
          "ipc.protobuf.RpcHeaderProtos",
          "util.ProtoUtil");

  @Override
  public Boolean call() throws Exception {
    HadoopSettings.ifUnused(HdfsWarmup::load);
    return true;
  }

  private static boolean load() throws IOException, ClassNotFoundException {
    Configuration settings = HadoopSettings.load(/* onlyForHdfs= */ true);
    // A client would log in, for good, and there may be no ticket yet.
    if (!UserGroupInformation.isSecurityEnabled()) {
      var _ = new HdfsConnection(NOWHERE, settings, List::of);
    }
    for (String name : CLASSES) {
      Class.forName("org.apache.hadoop." + name);
    }
    return true;
  }
}
