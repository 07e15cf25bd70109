package tessera.graph.names;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.api.BadRecordException;
import tessera.api.Output;
import tessera.core.input.LocalFiles;
import tessera.core.stage.ResultCopies;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.core.table.dense.DenseKeys;
import tessera.core.task.Scope;
import tessera.formats.records.OutputLimits;
import tessera.formats.records.Printable;
import tessera.graph.load.GraphTable;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * What a worker knows of a graph's names once it is loaded, and the step that ends every epoch's
 * load by telling it.
 */
final class WorkerNames {
  /**
   * Workers learn where the dictionary is, and fetch the names of their hot vertices. They report
   * which of them are short of disk.
   */
  private record Locate(Dictionary.Layout layout, Optional<Check> checked) {}

  /** Every vertex must have a name at this location, and one that this format can hold. */
  record Check(String location, Output.Format format) {
    /** Such a name cannot be skipped as a bad record, since edges know it only by its number. */
    void requireWritable(byte[] name, int start, int end) {
      try {
        OutputLimits.require(format, name, start, end);
      } catch (BadRecordException e) {
        throw new BadInputException(
            "%s: expected %s, found %s"
                .formatted(location, e.getMessage(), Printable.quoted(name, start, end)));
      }
    }
  }

  private final GraphTable edges;
  private final LocalFiles files;
  private final DictionaryServer server;

  private volatile @Nullable Located located;
  private volatile Map<String, String> hotNames = Map.of();

  private volatile NearNames.@Nullable Fetching fetching;

  private record Located(
      Dictionary.Layout layout,
      Speller.Copies copies,
      NearNames near,
      StoredNames stored,
      int worker) {}

  WorkerNames(GraphTable edges, LocalFiles files) {
    this.edges = edges;
    this.files = files;
    server = new DictionaryServer(edges.runner());
  }

  /** In the driver. Returns the workers that are short of disk. */
  static int[] announce(Steps steps, Dictionary.Layout layout, Optional<Check> checked) {
    byte[] locate = Wire.encode(Locate.class, new Locate(layout, checked));
    return Wire.decode(int[].class, steps.run(locate, Map.of()));
  }

  /** Whether a result is a bucket of the dictionary, and this epoch asks that worker for it. */
  boolean isServedBy(ResultCopies.Offer result, int worker) {
    Located known = located;
    return known != null
        && known.layout.stage() == result.stage()
        && known.layout.holders()[result.task()] == worker;
  }

  Step step(Placement placement, int worker, byte[] common) {
    Locate locate = Wire.decode(Locate.class, common);
    return new Step() {
      @Override
      public void run(TaskThreads threads) throws IOException {
        endWaiting();
        fetching = null;
        Optional.ofNullable(located).ifPresent(old -> old.copies.delete());
        long heapBytes = placement.machines().get(worker).heapBytes();
        var copies = new Speller.Copies(files, heapBytes);
        var stored = new StoredNames(server.copies, heapBytes);
        located = new Located(locate.layout, copies, nearNamesOf(locate.layout), stored, worker);
        int[] partitions = locate.checked.isPresent() ? placement.partitionsOf(worker) : new int[0];
        try {
          threads.forEach(
              partitions.length,
              (thread, item) ->
                  spellAll(edges.keysOf(partitions[item]), locate.checked.orElseThrow(), thread));
          threads.forEach(1, (thread, _) -> nameHotVertices(thread));
        } catch (Dictionary.NoSuchId missing) {
          throw new BadInputException(
              "%s: has no name for the vertex %s"
                  .formatted(
                      locate.checked.map(Check::location).orElse(edges.name()),
                      Long.toUnsignedString(missing.id)));
        }
      }

      @Override
      public byte[] answer(byte[] request) {
        return WorkerNames.this.answer(request);
      }

      @Override
      public boolean sendsMessages() {
        return false;
      }

      @Override
      public byte[] finish(TaskThreads threads) {
        return Wire.encode(int[].class, edges.shortOfDisk(worker));
      }

      @Override
      public byte[] combine(byte[] report, byte[] other) {
        return Wire.combine(
            int[].class,
            report,
            other,
            (one, two) -> IntStream.concat(Arrays.stream(one), Arrays.stream(two)).toArray());
      }
    };
  }

  /** Whether the graph's vertices have names. Every epoch settles it before any kernel runs. */
  boolean exist() {
    return located != null;
  }

  Optional<Dictionary.Layout> layout() {
    return Optional.ofNullable(located).map(Located::layout);
  }

  void provideBuckets(IntConsumer provider) {
    server.provider = provider;
  }

  byte[] answer(byte[] request) {
    return server.answer(Wire.decode(DictionaryServer.Request.class, request));
  }

  /**
   * @param envelope prepares a request for {@link TaskThread#ask}
   */
  Speller speller(TaskThread thread, UnaryOperator<byte[]> envelope) {
    Located now = Objects.requireNonNull(located);
    Dictionary.Holders others = holders(thread, envelope);
    Dictionary.Holders holders =
        new Dictionary.Holders() {
          @Override
          public CompletableFuture<byte[]> ask(int worker, DictionaryServer.Request request) {
            return answerHere(now, worker, request)
                .or(() -> answerFromStore(now, worker, request, others, thread))
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> others.ask(worker, request));
          }

          @Override
          public void waited(int worker, long nanos) {
            now.stored.waited(worker, nanos);
          }
        };
    return new Speller(new Dictionary(now.layout, holders, thread), now.copies);
  }

  /** Has the names of these partitions' vertices brought here during the epoch's rounds. */
  void bringNear(int[] partitions, Scope epoch) {
    Located now = Objects.requireNonNull(located);
    // A list of numbered names may have gaps, which would look like blocks that are missing.
    if (!now.layout.numbered()) {
      fetching =
          now.near
          .new Fetching(
              now.layout,
              now.worker,
              Arrays.stream(partitions).<DenseKeys>mapToObj(edges::keysOf).toList(),
              epoch);
    }
  }

  /** See {@link tessera.core.kernel.KernelInput#beginWaiting}. */
  void beginWaiting(TaskThread thread, UnaryOperator<byte[]> envelope) {
    server.idle = true;
    Optional.ofNullable(fetching).ifPresent(each -> each.resume(holders(thread, envelope)));
  }

  void endWaiting() {
    server.idle = false;
    Optional.ofNullable(fetching).ifPresent(NearNames.Fetching::pause);
  }

  private NearNames nearNamesOf(Dictionary.Layout layout) {
    Located before = located;
    if (before != null && before.near.stage == layout.stage()) {
      return before.near;
    } else if (before != null) {
      before.near.delete();
    }
    return new NearNames(layout.stage(), files);
  }

  private Optional<byte[]> answerHere(Located now, int holder, DictionaryServer.Request request) {
    if (holder == now.worker) {
      return Optional.of(server.answer(request));
    }
    return request.question() instanceof DictionaryServer.Question.Blocks blocks
        ? now.near.answer(now.layout, request.bucket(), blocks)
        : Optional.empty();
  }

  private Optional<byte[]> answerFromStore(
      Located now,
      int holder,
      DictionaryServer.Request request,
      Dictionary.Holders others,
      TaskThread thread) {
    var where =
        new DictionaryServer.Request(
            request.stage(), request.bucket(), new DictionaryServer.Question.Whereabouts());
    Supplier<ResultCopies.Offer> offer =
        () -> Wire.decode(ResultCopies.Offer.class, thread.await(others.ask(holder, where)));
    return request.question() instanceof DictionaryServer.Question.Blocks
            && now.stored.provides(request.bucket(), holder, offer, thread)
        ? Optional.of(server.answerFromCopy(request))
        : Optional.empty();
  }

  private static Dictionary.Holders holders(TaskThread thread, UnaryOperator<byte[]> envelope) {
    return (worker, request) ->
        thread.ask(worker, envelope.apply(Wire.encode(DictionaryServer.Request.class, request)));
  }

  /** It knows the names of the vertices that most of this worker's edges lead to. */
  String nameOf(String number) {
    return hotNames.getOrDefault(number, number);
  }

  long heapBytes() {
    Located now = located;
    return now == null ? 0 : now.copies.heapBytes();
  }

  private void spellAll(DenseKeys vertices, Check check, TaskThread thread) {
    Speller speller = speller(thread, request -> request);
    for (int index = 0; index < vertices.count(); index++) {
      ByteString name = speller.nameOf(vertices.id(index));
      check.requireWritable(name.array(), 0, name.length());
    }
  }

  private void nameHotVertices(TaskThread thread) {
    long[] ids =
        edges.hotKeys().stream().mapToLong(hot -> Long.parseUnsignedLong(hot.key())).toArray();
    Speller speller = speller(thread, request -> request);
    speller.prefetch(ids, ids.length);
    Map<String, String> byNumber = new HashMap<>();
    Arrays.stream(ids)
        .forEach(id -> byNumber.put(Long.toUnsignedString(id), speller.nameOf(id).text()));
    hotNames = byNumber;
  }
}
