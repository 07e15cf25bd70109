package tessera.core.table.access;

/**
 * Notices when passing on a batch of updates stopped half way. That can happen inside a kernel's
 * call, and a kernel that caught the exception would otherwise lose or repeat updates in silence.
 */
final class FlushGuard {
  private boolean unfinished;

  void begin() {
    if (unfinished) {
      throw new IllegalStateException(
          "a kernel caught an exception that an update threw, and went on");
    }
    unfinished = true;
  }

  void end() {
    unfinished = false;
  }
}
