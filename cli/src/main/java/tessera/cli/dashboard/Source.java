package tessera.cli.dashboard;

import tessera.engine.wire.Reply;
import tessera.engine.wire.Status;

/** Where a dashboard learns of the cluster. Each method throws if no leader answers. */
interface Source {
  Status status();

  Reply.Progress events(String job, long afterSerial);

  /** Returns if some controller leads. */
  void probe();
}
