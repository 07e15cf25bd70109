package tessera.graph.names;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import tessera.core.input.Split;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.core.table.KeyRanges;
import tessera.formats.edges.NamedVertexFiles;
import tessera.formats.edges.TextEdges;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * The names of the vertices that this worker owns. They are loaded after the edges, in each epoch:
 *
 * <ol>
 *   <li>{@link Command.Survey}: each worker keeps the names that are still its own, and reports the
 *       partitions that lack theirs.
 *   <li>{@link Command.Fill}, if any do: the workers read the whole list of vertices between them,
 *       and send those partitions' names to their owners. An owner keeps them only if the step
 *       ends.
 * </ol>
 */
final class NameTable {
  private static final int HEADER_BYTES = Long.BYTES + Character.BYTES;

  private sealed interface Command {
    /** Names from a load with another {@code loadId} are dropped, and all if this is the first. */
    record Survey(long loadId, boolean first) implements Command {}

    record Fill(int[] partitions, String location) implements Command {}
  }

  private record Assigned(List<Split> splits) {}

  private final NamedVertexFiles files;
  private final KeyRanges vertices;
  private final Map<Integer, PartitionNames> held = new ConcurrentSkipListMap<>();
  private volatile long loadId;

  NameTable(NamedVertexFiles files, KeyRanges vertices) {
    this.files = files;
    this.vertices = vertices;
  }

  /** Runs the steps that leave every partition with its names. */
  static void load(Steps steps, List<Split> splits, String location, long loadId, boolean first) {
    byte[] survey = Wire.encode(Command.class, new Command.Survey(loadId, first));
    int[] missing = Wire.decode(int[].class, steps.run(survey, Map.of()));
    if (missing.length == 0) {
      return;
    }
    int workers = steps.placement().workers();
    Map<Integer, byte[]> own = new TreeMap<>();
    for (int worker = 0; worker < workers; worker++) {
      List<Split> its = new ArrayList<>();
      for (int i = worker; i < splits.size(); i += workers) {
        its.add(splits.get(i));
      }
      own.put(worker, Wire.encode(Assigned.class, new Assigned(its)));
    }
    steps.run(Wire.encode(Command.class, new Command.Fill(missing, location)), own);
  }

  Step step(Placement placement, int worker, byte[] common, byte[] own) {
    return switch (Wire.decode(Command.class, common)) {
      case Command.Survey survey -> {
        boolean stale = survey.first || survey.loadId != loadId;
        held.keySet().removeIf(partition -> stale || placement.ownerOf(partition) != worker);
        loadId = survey.loadId;
        yield new Survey(
            Arrays.stream(placement.partitionsOf(worker))
                .filter(partition -> !held.containsKey(partition))
                .toArray());
      }
      case Command.Fill fill ->
          new Fill(placement, worker, fill, Wire.decode(Assigned.class, own).splits);
    };
  }

  int partitionOf(long vertex) {
    return vertices.partitionOf(vertex);
  }

  /** The names of a partition that this worker owns. */
  PartitionNames of(int partition) {
    return Objects.requireNonNull(held.get(partition), "the names have not been loaded");
  }

  long bytes() {
    return held.values().stream().mapToLong(PartitionNames::bytes).sum();
  }

  private static final class Survey implements Step {
    private final int[] missing;

    Survey(int[] missing) {
      this.missing = missing;
    }

    @Override
    public void send(TaskThreads threads) {}

    @Override
    public byte[] finish(TaskThreads threads) {
      return Wire.encode(int[].class, missing);
    }

    @Override
    public byte[] combine(byte[] report, byte[] other) {
      IntStream both =
          IntStream.concat(
              Arrays.stream(Wire.decode(int[].class, report)),
              Arrays.stream(Wire.decode(int[].class, other)));
      return Wire.encode(int[].class, both.sorted().toArray());
    }
  }

  /** A message holds names for one worker, each a vertex, a length and that many bytes. */
  private final class Fill implements Step {
    private final Placement placement;
    private final String location;
    private final List<Split> splits;
    private final boolean[] wanted;
    private final Map<Integer, PartitionNames> filling = new TreeMap<>();

    Fill(Placement placement, int worker, Command.Fill command, List<Split> splits) {
      this.placement = placement;
      this.splits = splits;
      location = command.location;
      wanted = new boolean[placement.partitions()];
      for (int partition : command.partitions) {
        wanted[partition] = true;
        if (placement.ownerOf(partition) == worker) {
          filling.put(partition, new PartitionNames(vertices.keysOf(partition)));
        }
      }
    }

    @Override
    public void send(TaskThreads threads) throws IOException {
      threads.forEach(
          splits.size(),
          (thread, item) -> {
            Sender sender = new Sender(thread);
            files.readNames(splits.get(item), sender);
            sender.flush();
          });
    }

    @Override
    public void receive(ByteBuffer names) {
      while (names.hasRemaining()) {
        long vertex = names.getLong();
        Objects.requireNonNull(filling.get(partitionOf(vertex)))
            .add(vertex, names, names.getChar());
      }
    }

    @Override
    public byte[] finish(TaskThreads threads) {
      filling.values().forEach(names -> names.check(location));
      held.putAll(filling);
      return new byte[0];
    }

    @Override
    public byte[] combine(byte[] report, byte[] other) {
      return report;
    }

    /** The list is normally in the order of the vertices, so one owner gets many names in a row. */
    private final class Sender implements NamedVertexFiles.Sink {
      private final TaskThread thread;
      private final ByteBuffer pending =
          ByteBuffer.allocate(HEADER_BYTES + TextEdges.LONGEST_ID_BYTES)
              .order(ByteOrder.LITTLE_ENDIAN);
      private int owner;

      Sender(TaskThread thread) {
        this.thread = thread;
      }

      @Override
      public void accept(long vertex, byte[] text, int start, int end) {
        thread.checkAborted();
        int partition = partitionOf(vertex);
        if (!wanted[partition]) {
          return;
        }
        if (placement.ownerOf(partition) != owner
            || pending.remaining() < HEADER_BYTES + end - start) {
          flush();
          owner = placement.ownerOf(partition);
        }
        pending.putLong(vertex).putChar((char) (end - start)).put(text, start, end - start);
      }

      void flush() {
        if (pending.position() > 0) {
          thread.message(owner, pending.position()).put(pending.flip());
          thread.send();
          pending.clear();
        }
      }
    }
  }
}
