package tessera.cli.dashboard;

import java.util.List;
import tessera.core.wire.Reply;
import tessera.core.wire.Status;
import tessera.core.wire.TableInfo;

/** Where a dashboard learns of the cluster. Each method throws if no leader answers. */
interface ClusterSource {
  Status status();

  List<TableInfo> publishedTables();

  Reply.Progress events(String job, long afterSerial);

  /** Returns if some controller leads. */
  void probe();
}
