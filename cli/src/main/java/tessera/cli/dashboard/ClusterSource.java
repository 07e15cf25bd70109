package tessera.cli.dashboard;

import tessera.core.wire.Reply;
import tessera.core.wire.Status;

/** Where a dashboard learns of the cluster. Each method throws if no leader answers. */
interface ClusterSource {
  Status status();

  Reply.Progress events(String job, long afterSerial);

  /** Returns if some controller leads. */
  void probe();
}
