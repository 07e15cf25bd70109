package tessera.graph.names;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.stage.Block;
import tessera.core.stage.Stage;
import tessera.core.stage.StageRunner;
import tessera.core.stage.Stages;
import tessera.core.stage.Task;
import tessera.graph.rows.RowLimits;
import tessera.graph.rows.RowSink;
import tessera.graph.rows.VertexFunction;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * A {@link StepFunction} that every worker holds while a load may need it, since any task may ask
 * for any of its values. A worker puts it together from the parts in a stage's results.
 */
final class SharedFunction implements VertexFunction {
  /**
   * @param parts the version of their stage
   * @param offsets what to add to the values of each task's part; or none
   * @param numbers the function is defined below this
   */
  private record Command(long parts, int section, long[] offsets, long numbers) {}

  private record Held(long parts, StepFunction function, LocalFile file) {}

  private final String kind;
  private final LocalFiles files;
  private volatile @Nullable Held held;

  SharedFunction(String kind, LocalFiles files) {
    this.kind = kind;
    this.files = files;
  }

  /** In the driver. It is the workers' state and no result, so each epoch has them make sure. */
  void distribute(Stages stages, Stage parts, int section, long[] offsets, long numbers) {
    Command command = new Command(parts.version(), section, offsets, numbers);
    Stage fetch =
        Stage.of(kind, Wire.encode(Command.class, command), stages.placement().workers())
            .reading(parts);
    stages.drop(fetch);
    stages.place(fetch, worker -> worker);
  }

  /** On a worker. */
  void define(StageRunner runner) {
    runner.define(
        kind,
        (command, machine) -> task -> fetch(Wire.decode(Command.class, command), task, machine));
  }

  @Override
  public RowSink join(Task task, Joined output) {
    return Objects.requireNonNull(held)
        .function
        .join(task::temporaryFile, task.thread()::checkAborted, output);
  }

  Optional<StepFunction> find() {
    return Optional.ofNullable(held).map(Held::function);
  }

  void release() {
    Held old = held;
    held = null;
    if (old != null) {
      old.file.close();
    }
  }

  private byte[] fetch(Command command, Task task, Placement.Machine machine) {
    Held now = held;
    if (now != null && now.parts == command.parts) {
      return new byte[0];
    }
    release();
    List<Block> blocks = task.read(0, command.section);
    LocalFile file = files.create();
    StepFunction function =
        new StepFunction(
            command.numbers, file, machine.heapBytes(), RowLimits.of(machine).threads());
    try {
      for (Block block : blocks) {
        task.thread().checkAborted();
        long offset = command.offsets.length == 0 ? 0 : command.offsets[block.task()];
        function.add(ByteBuffer.wrap(block.bytes().read(new byte[0])), offset);
      }
      function.finish();
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
    held = new Held(command.parts, function, file);
    return new byte[0];
  }
}
