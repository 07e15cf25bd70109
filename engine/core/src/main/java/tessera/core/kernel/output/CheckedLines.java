package tessera.core.kernel.output;

import tessera.api.Column;
import tessera.api.Output;
import tessera.core.kernel.view.KernelRun;

/** Fails the job if a line does not have the columns that its output declared. */
final class CheckedLines implements Output.Lines {
  private final Output output;
  private final Output.Lines lines;
  private final KernelRun run;
  private final Column.Type[] types;
  private final boolean endsInList;
  private int fields;

  CheckedLines(Output output, Output.Lines lines, KernelRun run) {
    this.output = output;
    this.lines = lines;
    this.run = run;
    types = output.columns().stream().map(Column::type).toArray(Column.Type[]::new);
    endsInList = output.columns().getLast().list();
  }

  @Override
  public Output.Lines add(long value) {
    next(Column.Type.INT64).add(value);
    return this;
  }

  @Override
  public Output.Lines addUnsigned(long value) {
    next(Column.Type.UINT64).addUnsigned(value);
    return this;
  }

  @Override
  public Output.Lines addInt32(int value) {
    next(Column.Type.INT32).addInt32(value);
    return this;
  }

  @Override
  public Output.Lines addUnsignedInt32(int value) {
    next(Column.Type.UINT32).addUnsignedInt32(value);
    return this;
  }

  @Override
  public Output.Lines add(double value) {
    next(Column.Type.DOUBLE).add(value);
    return this;
  }

  @Override
  public Output.Lines add(String text) {
    next(Column.Type.TEXT).add(text);
    return this;
  }

  @Override
  public Output.Lines add(byte[] utf8, int offset, int length) {
    next(Column.Type.TEXT).add(utf8, offset, length);
    return this;
  }

  @Override
  public void endLine() {
    run.checkRunning();
    requireWholeLine();
    fields = 0;
    lines.endLine();
  }

  /** Checks a last line that the kernel did not end. */
  void finish() {
    if (fields > 0) {
      requireWholeLine();
    }
  }

  private void requireWholeLine() {
    if (fields < types.length - (endsInList ? 1 : 0)) {
      throw mismatch("a line ended without " + output.columns().get(fields).name());
    }
  }

  private Output.Lines next(Column.Type type) {
    run.checkRunning();
    if (fields == types.length && !endsInList) {
      throw mismatch("a line has more fields");
    }
    int column = Math.min(fields, types.length - 1);
    Column.Type declared = types[column];
    if (declared == Column.Type.ID ? type == Column.Type.DOUBLE : type != declared) {
      throw mismatch(output.columns().get(column).name() + " was written as " + type);
    }
    fields++;
    return lines;
  }

  private IllegalStateException mismatch(String problem) {
    String which = output.name().isEmpty() ? "the output" : "the output " + output.name();
    return run.misuse("%s has the columns %s, but %s".formatted(which, output.columns(), problem));
  }
}
