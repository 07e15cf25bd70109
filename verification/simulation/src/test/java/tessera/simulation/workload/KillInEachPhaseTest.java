package tessera.simulation.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.testkit.cluster.Interception;
import tessera.testkit.cluster.Lines;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.EventQueue;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;

/** A worker dies in each kernel of dedup, kcore, walks and leiden, and all through their builds. */
class KillInEachPhaseTest {
  private static final int WORKERS = 3;
  private static final int KILLS_IN_A_BUILD = 12;

  /** Counts a run's tasks, and kills the worker that starts one of them. */
  private static final class Run implements Observer {
    /** For each kernel: the tasks from its first start to that of any other kernel. */
    final Map<String, int[]> phases = new LinkedHashMap<>();

    final SingleJobRun.Ending ending;
    private final int fatalTask;
    private Consumer<Machine> kill = _ -> {};
    private int[] phase = new int[2];
    private String kernel = "";
    private int tasks;

    Run(SingleJobRun job, int fatalTask) {
      this.fatalTask = fatalTask;
      Supplier<Job> watched =
          () -> Interception.of(job.job().get(), (_, arguments) -> watch(arguments));
      ending =
          new SingleJobRun(watched, job.options(), job.inputs())
              .run(WORKERS, 5, 0, this::arm)
              .requireDone();
    }

    private void arm(SingleJobRun.Stage stage) {
      EventQueue queue = stage.cluster().world().eventQueue();
      stage.cluster().world().addObserver(this);
      kill =
          worker -> {
            queue.after(0, worker::kill);
            queue.after(5 * EventQueue.SECOND, () -> stage.cluster().start(worker));
          };
    }

    @SuppressWarnings("unchecked") // The wrapper passes on whatever argument it is given.
    private void watch(Object[] arguments) {
      if (arguments[arguments.length - 1] instanceof Kernel.Body<?> body) {
        Kernel.Body<Object> wrapper =
            (partition, argument) -> {
              enter((String) arguments[0]);
              ((Kernel.Body<Object>) body).run(partition, argument);
            };
        arguments[arguments.length - 1] = wrapper;
      }
    }

    private void enter(String name) {
      if (!name.equals(kernel)) {
        kernel = name;
        phase = new int[] {tasks, tasks};
        phases.putIfAbsent(name, phase);
      }
    }

    @Override
    public void taskStarted(Machine machine) {
      if (machine.name().startsWith("w")) {
        phase[1] = ++tasks;
        if (tasks == fatalTask) {
          kill.accept(machine);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 15})
  void theOutputIsThatOfARunWithoutFaults(int number) {
    SingleJobRun job = BuildingJobs.ALL.get(number);
    Run clean = new Run(job, 0);
    assertThat(clean.phases).hasSizeGreaterThan(2);
    clean.phases.forEach(
        (kernel, tasks) -> {
          int kills = kernel.startsWith("build-") ? KILLS_IN_A_BUILD : 1;
          for (int i = 0; i < kills; i++) {
            var ending = new Run(job, tasks[0] + (tasks[1] - tasks[0]) * i / kills).ending;
            assertThat(ending.events())
                .as(kernel)
                .anyMatch(event -> event.kind().equals("recovery"));
            assertThat(Lines.ofParts(ending.files()))
                .as(kernel)
                .isEqualTo(Lines.ofParts(clean.ending.files()));
          }
        });
  }
}
