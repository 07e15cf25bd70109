package tessera.core.kernel.output;

import org.jspecify.annotations.Nullable;
import tessera.api.Column;
import tessera.api.Output;
import tessera.api.Row;
import tessera.core.kernel.view.KernelRun;
import tessera.protocol.rows.TextPage;
import tessera.protocol.rows.TypedLines;

/** Fails the job if a line does not have the columns that its output declared. */
final class CheckedLines extends TypedLines {

  private final Output output;
  private final TypedLines lines;
  private final KernelRun run;

  /** By column; null for ids, which may be integers of any type or text, and for any type. */
  private final Row.@Nullable Type[] types;

  private final boolean endsInList;
  private final boolean endsInIds;
  private int fields;

  CheckedLines(Output output, TypedLines lines, KernelRun run) {
    this.output = output;
    this.lines = lines;
    this.run = run;
    types =
        output.columns().stream()
            .map(each -> each.type().rowType().orElse(null))
            .toArray(Row.Type[]::new);
    endsInList = output.columns().getLast().list();
    endsInIds = endsInList && types[types.length - 1] == null;
  }

  @Override
  public void addNumber(Row.Type type, long bits) {
    next(type).addNumber(type, bits);
  }

  @Override
  public void addText(byte[] utf8, int offset, int length) {
    next(Row.Type.TEXT).addText(utf8, offset, length);
  }

  @Override
  public boolean takesPages() {
    return lines.takesPages();
  }

  @Override
  public void addText(TextPage page, int index) {
    next(Row.Type.TEXT).addText(page, index);
  }

  @Override
  public void addString(byte[] utf8, int offset, int length) {
    next(Row.Type.TEXT).addString(utf8, offset, length);
  }

  @Override
  public void endLine() {
    run.checkRunning();
    requireWholeLine();
    fields = 0;
    lines.endLine();
  }

  @Override
  protected RuntimeException refused(RuntimeException cause) {
    return run.fail(cause);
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

  private TypedLines next(Row.Type type) {
    run.checkRunning();
    if (fields == types.length && !endsInList) {
      throw mismatch("a line has more fields");
    }
    int column = Math.min(fields, types.length - 1);
    if (types[column] == null
        ? type == Row.Type.DOUBLE && output.columns().get(column).type() == Column.Type.ID
        : type != types[column]) {
      throw mismatch(output.columns().get(column).name() + " was written as " + type);
    }
    if (fields == 0 && endsInIds) {
      types[types.length - 1] = type;
    }
    fields++;
    return lines;
  }

  private IllegalStateException mismatch(String problem) {
    String which = output.name().isEmpty() ? "the output" : "the output " + output.name();
    return run.misuse("%s has the columns %s, but %s".formatted(which, output.columns(), problem));
  }
}
