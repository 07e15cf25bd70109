package tessera.core.stage;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import tessera.core.input.LocalFile;
import tessera.core.step.TaskThread;

/** The first task of a stage, outside any worker. It reads the same blocks for any section. */
public final class LoneTask implements Task {
  private final List<Block> input;
  private final LocalFile file;
  private final Result.Writer output;

  public LoneTask(List<Block> input, LocalFile file) {
    this.input = input;
    this.file = file;
    output = new Result.Writer(0, file, _ -> true);
  }

  public Result finish() {
    return output.finish(new byte[0], 0);
  }

  @Override
  public TaskThread thread() {
    return (TaskThread)
        Proxy.newProxyInstance(
            TaskThread.class.getClassLoader(),
            new Class<?>[] {TaskThread.class},
            (_, _, _) -> null);
  }

  @Override
  public int index() {
    return 0;
  }

  @Override
  public byte[] argument() {
    return new byte[0];
  }

  @Override
  public byte[] shared() {
    return new byte[0];
  }

  @Override
  public Optional<byte[]> foresee() {
    return Optional.empty();
  }

  @Override
  public Result.Writer output() {
    return output;
  }

  @Override
  public Result.Writer sideOutput() {
    throw new UnsupportedOperationException();
  }

  @Override
  public List<Block> read(int stage, int section, long first, long last) {
    return input;
  }

  @Override
  public List<Block> select(int stage, byte[] question) {
    return input;
  }

  @Override
  public List<Block> readCell(int stage, int cell) {
    return input;
  }

  @Override
  public LocalFile temporaryFile() {
    return file;
  }
}
