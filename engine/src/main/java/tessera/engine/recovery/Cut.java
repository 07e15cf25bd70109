package tessera.engine.recovery;

import tessera.engine.checkpoint.Manifest;
import tessera.engine.program.History;

/** A moment between rounds, at which a checkpoint can be taken. */
record Cut(long round, History history) {
  /** Before the first round. */
  static final Cut START = new Cut(0, History.EMPTY);

  static Cut of(Manifest checkpoint) {
    return new Cut(checkpoint.round(), History.decode(checkpoint.history()));
  }
}
