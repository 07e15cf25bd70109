package tessera.bench;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;
import tessera.api.Output;
import tessera.core.job.RoundCommand;
import tessera.core.kernel.output.CommitMarkers;
import tessera.core.kernel.output.ComparedPart;
import tessera.core.kernel.output.PartFactory;
import tessera.core.kernel.output.WrittenParts;
import tessera.core.kernel.view.IllegalCall;
import tessera.core.kernel.view.KernelRun;
import tessera.core.spi.Environment;
import tessera.core.spi.FileStore;
import tessera.core.spi.JobLoader;
import tessera.core.spi.LocalDisk;
import tessera.core.step.TaskThread;
import tessera.core.table.OwnedTables;
import tessera.core.table.access.ThreadContext;
import tessera.formats.Storage;
import tessera.protocol.Placement;
import tessera.protocol.spi.Network;
import tessera.protocol.spi.Scheduler;

/**
 * The time to write one line of PageRank's output, with ids and ranks as among three billion
 * vertices, to a store that discards it.
 */
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@OperationsPerInvocation(OutputLines.LINES)
@Fork(3)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
@State(Scope.Thread)
public class OutputLines {
  static final int LINES = 1 << 20;

  private static final long FIRST_ID = 1_500_000_000;
  private static final RoundCommand ORDER =
      new RoundCommand(1, true, 0, new byte[0], Map.of(), "part-", "", 0);

  private final double[] ranks =
      new SplittableRandom(1).doubles(LINES).map(u -> 1e-10 / Math.pow(1 - u, 0.7)).toArray();

  /** Only {@link #part} depends on it. */
  @State(Scope.Benchmark)
  public static class Format {
    @Param public Output.Compression compression = Output.Compression.NONE;
  }

  @Benchmark
  public boolean part(Format format) throws IOException {
    FileStore store = stub(FileStore.class, (_, _, _) -> new Discarding());
    LocalDisk disk = Storage.localDisk(Path.of(System.getProperty("java.io.tmpdir")));
    Scheduler scheduler = stub(Scheduler.class, (_, _, _) -> 0);
    Network network = stub(Network.class, (_, _, _) -> 0);
    JobLoader jobs = stub(JobLoader.class, (_, _, _) -> 0);
    Environment environment =
        new Environment(scheduler, network, store, disk, Storage.output(), jobs);
    PartFactory parts =
        new PartFactory(
            environment,
            new WrittenParts(),
            new CommitMarkers(environment.files(), 0, 0),
            List.of(),
            1);
    Output output = new Output("", false, Output.Format.TEXT, format.compression);
    try (ComparedPart part = parts.of(ORDER, kernelRun(), 0, output)) {
      for (int i = 0; i < LINES; i++) {
        part.addUnsigned(FIRST_ID + i).add(ranks[i]).endLine();
      }
      return part.commit();
    }
  }

  /** The JDK's formatting alone, for comparison. */
  @Benchmark
  public int stringBuilder() {
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < LINES; i++) {
      if (text.length() > 128 << 10) {
        text.setLength(0);
      }
      text.append(FIRST_ID + i).append(' ').append(ranks[i]).append('\n');
    }
    return text.length();
  }

  private static KernelRun kernelRun() {
    Placement placement = new Placement(new int[1], List.of(new Placement.Machine("", 1, 1 << 30)));
    OwnedTables tables =
        new OwnedTables(
            List.of(),
            placement,
            0,
            _ -> {
              throw new UnsupportedOperationException();
            });
    TaskThread thread = stub(TaskThread.class, (_, _, _) -> true);
    return new KernelRun(
        0, thread, tables, new ThreadContext(tables, placement, 0, 0), new IllegalCall());
  }

  private static <T> T stub(Class<T> type, InvocationHandler everyMethod) {
    return type.cast(
        Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, everyMethod));
  }

  private static final class Discarding extends FileStore.Writer {
    @Override
    public void write(byte[] bytes, int offset, int length) {}

    @Override
    public void commit() {}
  }
}
