package tessera.cli.dashboard;

import java.util.List;
import tessera.core.coordinator.ControllerView;
import tessera.frontier.protocol.Answer;
import tessera.protocol.KeptInfo;
import tessera.protocol.Reply;
import tessera.protocol.Status;
import tessera.protocol.TableInfo;

/** Where a dashboard learns of the cluster. Each method throws if no leader answers. */
interface ClusterSource {
  Status status();

  /** Tells this cluster from any other. It needs no leader. */
  String id();

  List<TableInfo> publishedTables();

  List<KeptInfo> keptGraphs();

  /** Asks a running frontier to count its URLs and queues. */
  Answer.Totals frontierTotals(String job);

  /** It needs no leader. */
  ControllerView controllers();

  Reply.Progress events(String job, long afterSerial);

  /** The last entries of a job's or a node's log. */
  List<String> log(String name);

  /** Returns if some controller leads. */
  void probe();

  /** Whether this controller counts towards a majority. It asks no leader. */
  boolean isVoting();
}
