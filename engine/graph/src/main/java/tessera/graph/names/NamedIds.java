package tessera.graph.names;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import tessera.api.Output;
import tessera.core.kernel.KernelInput;
import tessera.core.kernel.view.KernelRun;
import tessera.graph.Graph;
import tessera.graph.VertexIds;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/** Numbered vertices that are written by name, as one run of a kernel uses them. */
public final class NamedIds implements VertexIds {
  /** Even with the longest names, an answer is 16 MiB. */
  private static final int NAMES_PER_QUERY = 1024;

  private record Answer(List<byte[]> names) {}

  private final NameTable table;
  private final Graph graph;
  private final Placement placement;
  private final KernelRun run;
  private final int worker;
  private Map<Long, byte[]> fetched = Map.of();

  NamedIds(NameTable table, Graph graph, Placement placement, KernelRun run) {
    this.table = table;
    this.graph = graph;
    this.placement = placement;
    this.run = run;
    worker = placement.ownerOf(run.partition());
  }

  /** Answers another worker's query for names. */
  static byte[] answer(NameTable table, ByteBuffer vertices) {
    List<byte[]> names = new ArrayList<>();
    while (vertices.hasRemaining()) {
      long vertex = vertices.getLong();
      ByteBuffer name = table.of(table.partitionOf(vertex)).nameOf(vertex);
      names.add(Arrays.copyOfRange(name.array(), name.position(), name.limit()));
    }
    return Wire.encode(Answer.class, new Answer(names));
  }

  @Override
  public Output.Lines write(Output.Lines lines, long vertex) {
    ByteBuffer name = nameOf(vertex);
    return lines.add(name.array(), name.position(), name.remaining());
  }

  @Override
  public String format(long vertex) {
    return UTF_8.decode(nameOf(vertex)).toString();
  }

  /** Takes a vertex's number, or the name of one of this partition's vertices. */
  @Override
  public OptionalLong parse(String id) {
    return id.matches("[0-9]{1,19}")
        ? OptionalLong.of(Long.parseUnsignedLong(id))
        : table.of(run.partition()).find(ByteBuffer.wrap(id.getBytes(UTF_8)));
  }

  @Override
  public void prefetch(long[] vertices, int count) {
    run.checkRunning();
    Map<Integer, List<Long>> byOwner = new TreeMap<>();
    Arrays.stream(vertices, 0, count)
        .distinct()
        .forEach(each -> byOwner.computeIfAbsent(ownerOf(each), _ -> new ArrayList<>()).add(each));
    byOwner.remove(worker);
    record Query(List<Long> vertices, CompletableFuture<byte[]> answer) {}
    List<Query> queries = new ArrayList<>();
    byOwner.forEach(
        (owner, all) -> {
          for (int from = 0; from < all.size(); from += NAMES_PER_QUERY) {
            List<Long> some = all.subList(from, Math.min(all.size(), from + NAMES_PER_QUERY));
            ByteBuffer question = KernelInput.request(graph, Long.BYTES * some.size());
            some.forEach(question::putLong);
            queries.add(new Query(some, run.thread().ask(owner, question.array())));
          }
        });
    fetched = new HashMap<>();
    for (Query query : queries) {
      List<byte[]> names = Wire.decode(Answer.class, run.thread().await(query.answer)).names;
      for (int i = 0; i < names.size(); i++) {
        fetched.put(query.vertices.get(i), names.get(i));
      }
    }
  }

  private int ownerOf(long vertex) {
    return placement.ownerOf(table.partitionOf(vertex));
  }

  private ByteBuffer nameOf(long vertex) {
    if (ownerOf(vertex) == worker) {
      return table.of(table.partitionOf(vertex)).nameOf(vertex);
    }
    if (!fetched.containsKey(vertex)) {
      prefetch(new long[] {vertex}, 1);
    }
    return ByteBuffer.wrap(Objects.requireNonNull(fetched.get(vertex)));
  }
}
