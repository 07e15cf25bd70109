package tessera.cli.dashboard;

import java.util.List;
import tessera.protocol.Reply;
import tessera.protocol.Status;
import tessera.protocol.TableInfo;

/** Where a dashboard learns of the cluster. Each method throws if no leader answers. */
interface ClusterSource {
  Status status();

  List<TableInfo> publishedTables();

  Reply.Progress events(String job, long afterSerial);

  /** Returns if some controller leads. */
  void probe();
}
