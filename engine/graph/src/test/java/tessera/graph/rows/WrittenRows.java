package tessera.graph.rows;

import java.io.IOException;
import java.util.List;
import java.util.Random;
import tessera.core.input.LocalFiles;
import tessera.core.stage.Result;
import tessera.core.stage.Stage;
import tessera.core.stage.StageRunner;
import tessera.core.stage.Stages;
import tessera.core.stage.Task;
import tessera.graph.view.FakeSteps;

/** Runs single tasks that write rows, on one worker. */
public final class WrittenRows {
  /** What such a task does. */
  public interface Body {
    void run(Task task) throws IOException;
  }

  private final StageRunner runner;
  private final Stages stages;
  private int count;

  public WrittenRows(LocalFiles files) {
    runner = new StageRunner(files);
    stages = new Stages(FakeSteps.among(List.of(runner::step), new int[1], new Random(1)));
  }

  /** Returns the blocks of rows in its result. */
  public List<StoredBlock> of(Body body) {
    return StoredBlock.of(resultOf(body).blocks(StoredBlock.SECTION));
  }

  Result resultOf(Body body) {
    String kind = "task " + count++;
    runner.define(
        kind,
        (_, _) ->
            task -> {
              body.run(task);
              return new byte[0];
            });
    Stage stage = Stage.of(kind, new byte[0], 1);
    stages.require(stage);
    return runner.result(stage.identity(), 0).orElseThrow();
  }
}
