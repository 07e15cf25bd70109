package tessera.graph.dictionary;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import tessera.api.DoubleTable;
import tessera.api.Output;
import tessera.api.PublishedInput;
import tessera.core.input.Split;
import tessera.core.kernel.KernelInput;
import tessera.core.kernel.view.KernelRun;
import tessera.formats.edges.EdgeReader;
import tessera.graph.Graph;
import tessera.graph.VertexIds;
import tessera.graph.dictionary.Dictionary.Query;
import tessera.protocol.Wire;

/** A graph's text ids, as one run of a kernel uses them. */
public final class TextIds implements VertexIds {
  /** Even with the longest names, the answer is 16 MiB. */
  private static final int NAMES_PER_QUERY = 1024;

  private static final int KEY_BYTES_PER_BATCH = 2 << 20;

  private final Dictionary dictionary;
  private final Graph graph;
  private final KernelRun run;
  private final SortKeys sortKeys = new SortKeys();
  private final Shard.Cursor cursor = new Shard.Cursor();
  private Map<Long, byte[]> prefetched = new HashMap<>();

  /** The shard that was read last, and its first id. */
  private Shard shard = new Shard(new byte[0][]);

  private long firstId;

  TextIds(Dictionary dictionary, Graph graph, KernelRun run) {
    this.dictionary = dictionary;
    this.graph = graph;
    this.run = run;
  }

  @Override
  public Output.Lines write(Output.Lines lines, long vertex) {
    run.checkRunning();
    byte[] known = prefetched.isEmpty() ? null : prefetched.get(vertex);
    if (known == null && moveTo(vertex)) {
      ByteString name = sortKeys.toName(cursor.keyAt(shard, (int) (vertex - firstId)));
      return lines.add(name.array(), 0, name.length());
    }
    byte[] name = known != null ? known : nameOf(vertex);
    return lines.add(name, 0, name.length);
  }

  @Override
  public String format(long vertex) {
    return vertex == Dictionary.NO_ID ? "(not in the graph)" : new String(nameOf(vertex), UTF_8);
  }

  @Override
  public OptionalLong parse(String id) {
    long vertex = idsOf(List.of(sortKeys.toKey(ByteString.of(id.getBytes(UTF_8))).toArray()))[0];
    return vertex == Dictionary.NO_ID ? OptionalLong.empty() : OptionalLong.of(vertex);
  }

  @Override
  public void prefetch(long[] vertices, int count) {
    Map<Long, byte[]> names = new HashMap<>();
    Map<Integer, List<Long>> wanted = new TreeMap<>();
    for (long vertex : Arrays.stream(vertices, 0, count).sorted().distinct().toArray()) {
      byte[] known = prefetched.get(vertex);
      if (known != null) {
        names.put(vertex, known);
      } else {
        wanted.computeIfAbsent(shardOf(vertex), _ -> new ArrayList<>()).add(vertex);
      }
    }
    record Asked(long[] ids, CompletableFuture<byte[]> answer) {}
    List<Asked> asked = new ArrayList<>();
    wanted.forEach(
        (number, all) -> {
          for (int from = 0; from < all.size(); from += NAMES_PER_QUERY) {
            List<Long> some = all.subList(from, Math.min(all.size(), from + NAMES_PER_QUERY));
            long[] ids = some.stream().mapToLong(Long::longValue).toArray();
            asked.add(new Asked(ids, ask(number, new Query.NamesOf(ids))));
          }
        });
    for (Asked each : asked) {
      List<byte[]> answer = await(each.answer, Dictionary.Names.class).names();
      for (int i = 0; i < each.ids.length; i++) {
        names.put(each.ids[i], answer.get(i));
      }
    }
    prefetched = names;
  }

  /** Visits the {@code id value} records of a split, with -1 for an id that the graph lacks. */
  public void readValues(EdgeReader source, Split split, DoubleTable.Visitor visitor)
      throws IOException {
    ValueBatch batch = new ValueBatch(visitor);
    source.readText(
        split,
        EdgeReader.Columns.VALUES,
        records -> {
          run.thread().checkAborted();
          for (int i = 0; i < records.count(); i++) {
            ByteString key =
                sortKeys.toKey(records.bytes(), records.sourceStarts()[i], records.sourceEnds()[i]);
            batch.add(key.toArray(), records.weights()[i]);
          }
        });
    batch.flush();
  }

  @Override
  public void forEachValue(PublishedInput.View table, DoubleTable.Visitor visitor) {
    ValueBatch batch = new ValueBatch(visitor);
    table.forEach(
        row ->
            batch.add(sortKeys.toKey(ByteString.of(row.getBytes(0))).toArray(), row.getDouble(1)));
    batch.flush();
  }

  /** Makes a vertex's shard the current one, if this worker holds it. */
  private boolean moveTo(long vertex) {
    if (vertex >= firstId && vertex - firstId < shard.size()) {
      return true;
    }
    int number = shardOf(vertex);
    if (dictionary.holds(number)) {
      shard = dictionary.shard(number);
      firstId = dictionary.layout().firstIds()[number];
    }
    return dictionary.holds(number);
  }

  private byte[] nameOf(long vertex) {
    Query query = new Query.NamesOf(new long[] {vertex});
    return await(ask(shardOf(vertex), query), Dictionary.Names.class).names().getFirst();
  }

  private long[] idsOf(List<byte[]> keys) {
    Map<Integer, List<Integer>> positionsByShard = new TreeMap<>();
    for (int i = 0; i < keys.size(); i++) {
      int number = dictionary.shardOf(ByteString.of(keys.get(i)));
      positionsByShard.computeIfAbsent(number, _ -> new ArrayList<>()).add(i);
    }
    record Asked(List<Integer> positions, CompletableFuture<byte[]> answer) {}
    List<Asked> asked = new ArrayList<>();
    positionsByShard.forEach(
        (number, positions) -> {
          Query query = new Query.IdsOf(positions.stream().map(keys::get).toList());
          asked.add(new Asked(positions, ask(number, query)));
        });
    long[] ids = new long[keys.size()];
    for (Asked each : asked) {
      long[] answer = await(each.answer, long[].class);
      for (int i = 0; i < answer.length; i++) {
        ids[each.positions.get(i)] = answer[i];
      }
    }
    return ids;
  }

  private int shardOf(long vertex) {
    if (vertex < 0 || vertex >= dictionary.layout().vertices()) {
      throw new IllegalArgumentException(vertex + " is not a vertex of " + graph.name());
    }
    return dictionary.layout().shardOf(vertex);
  }

  private CompletableFuture<byte[]> ask(int number, Query query) {
    run.checkRunning();
    if (dictionary.holds(number)) {
      return CompletableFuture.completedFuture(dictionary.answer(query));
    }
    byte[] bytes = Wire.encode(Query.class, query);
    byte[] question = KernelInput.request(graph, bytes.length).put(bytes).array();
    return run.thread().ask(dictionary.serverOf(number), question);
  }

  private <T> T await(CompletableFuture<byte[]> answer, Class<T> type) {
    return Wire.decode(type, run.thread().await(answer));
  }

  /** Records whose keys are looked up together. */
  private final class ValueBatch {
    private final DoubleTable.Visitor visitor;
    private final List<byte[]> keys = new ArrayList<>();
    private final List<Double> values = new ArrayList<>();
    private int keyBytes;

    ValueBatch(DoubleTable.Visitor visitor) {
      this.visitor = visitor;
    }

    void add(byte[] key, double value) {
      keys.add(key);
      values.add(value);
      keyBytes += Math.max(key.length, Long.SIZE);
      if (keyBytes >= KEY_BYTES_PER_BATCH) {
        flush();
      }
    }

    void flush() {
      long[] ids = idsOf(keys);
      for (int i = 0; i < ids.length; i++) {
        visitor.visit(ids[i], values.get(i));
      }
      keys.clear();
      values.clear();
      keyBytes = 0;
    }
  }
}
