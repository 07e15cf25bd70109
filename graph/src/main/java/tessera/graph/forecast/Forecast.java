package tessera.graph.forecast;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;
import tessera.api.DoubleTable;
import tessera.api.Keys;
import tessera.api.LongTable;
import tessera.api.Points;
import tessera.api.Table;
import tessera.api.VectorTable;
import tessera.engine.exchange.Tuning;
import tessera.engine.job.Declarations;
import tessera.engine.port.FileStore;
import tessera.engine.vectors.PointFiles;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.storage.links.LinkSource;

/**
 * The memory that a job's tables will take. The bytes for each link, key and page mirror how {@code
 * engine.links} and {@code engine.table} lay them out, and a test holds the two together.
 */
public final class Forecast {
  /** An id, a degree and a slot. */
  private static final int PAGE_BYTES = 16;

  /** Where its links end, on the sender, and its page, on the receiver. Its packed id is extra. */
  private static final int KEY_BYTES = 6;

  /** The frozen version, the pending one, and the one being saved. */
  private static final int VERSIONS = 3;

  /** With fewer sources than this on a worker, no value is ferried. */
  private static final int CACHED_SOURCES = 1 << 17;

  /** About this many of a worker's sources have so many links that they stay in the cache. */
  private static final int BUSIEST_SOURCES = 1 << 15;

  private static final int LANDED_A_SOURCE = 4;

  /** A source's id, degree and slot, and its place in the tally that numbers it. */
  private static final int LOADING_SOURCE_BYTES = 24;

  /** For each key that passes a relay, its place among the totals. */
  private static final int PASSING_KEY_BYTES = 4;

  /** For each distinct one, a total on the relay and a page on the receiver. */
  private static final int COMBINED_KEY_BYTES = 12;

  private final Declarations job;
  private final List<Graph> graphs;
  private final List<Points> pointTables;
  private final List<Census> censuses = new ArrayList<>();
  private final List<PointFiles> vectors = new ArrayList<>();

  /** Samples the job's inputs. */
  public Forecast(Declarations job, FileStore files, LinkSource source) throws IOException {
    this.job = job;
    graphs = inputs(Graph.class);
    pointTables = inputs(Points.class);
    for (Graph links : graphs) {
      censuses.add(Census.take(source, links.input()));
    }
    for (Points points : pointTables) {
      vectors.add(PointFiles.list(files, points.location()));
    }
  }

  private <T> List<T> inputs(Class<T> kind) {
    return job.allInputs().stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  /**
   * What the first input of each kind holds, under the names that the {@code loaded} event uses.
   */
  public Map<String, Long> counts() {
    Map<String, Long> counts = new LinkedHashMap<>();
    if (!censuses.isEmpty()) {
      counts.put("pages", censuses.getFirst().pages());
      counts.put("links", censuses.getFirst().links() * ways(graphs.getFirst().input()));
    }
    if (!vectors.isEmpty()) {
      counts.put("vectors", vectors.getFirst().count());
      counts.put("dimensions", (long) vectors.getFirst().dimensions());
    }
    return counts;
  }

  /** What each table holds during rounds, on all of so many workers together. */
  public Map<String, Long> tableBytes(int workers) {
    Map<String, Long> bytes = new LinkedHashMap<>();
    for (Graph links : graphs) {
      bytes.put(
          links.name(), (long) held(links.input(), censuses.get(graphs.indexOf(links)), workers));
    }
    for (Points points : pointTables) {
      PointFiles files = vectors.get(pointTables.indexOf(points));
      bytes.put(points.name(), files.count() * files.dimensions() * Float.BYTES);
    }
    for (Table table : job.allTables()) {
      int width = table instanceof VectorTable vector ? vector.length() : 1;
      pagesOf(table)
          .ifPresent(
              census -> bytes.put(table.name(), census.pages() * width * VERSIONS * Long.BYTES));
    }
    return bytes;
  }

  /** The tables whose size depends on what kernels do, and so is not counted. */
  public List<String> uncounted() {
    return job.allTables().stream()
        .filter(table -> pagesOf(table).isEmpty())
        .map(Table::name)
        .toList();
  }

  /** The most that is held at any time, which for links may be while they load. */
  public long peakBytes(int workers) {
    double loading = 0;
    for (Graph links : graphs) {
      loading += loading(links.input(), censuses.get(graphs.indexOf(links)), workers);
    }
    return Math.max(
        (long) loading, tableBytes(workers).values().stream().mapToLong(Long::longValue).sum());
  }

  private Optional<Census> pagesOf(Table table) {
    @Nullable Keys keys =
        switch (table) {
          case LongTable longs -> longs.keys();
          case DoubleTable doubles -> doubles.keys();
          case VectorTable vector -> vector.keys();
          default -> null;
        };
    return keys instanceof Keys.Dense(Graph links)
        ? Optional.of(censuses.get(graphs.indexOf(links)))
        : Optional.empty();
  }

  private static double held(GraphInput input, Census census, int workers) {
    double pages = census.pages() * (PAGE_BYTES + weightBytes(input));
    double bytes =
        pages
            + orders(input, census)
            + keys(input, census::keys, workers) * (KEY_BYTES + packedKeyBytes(census));
    if (input.use() != GraphInput.Use.FOLLOW) {
      double sources = input.undirected() ? census.pages() : census.sources();
      double ferried =
          sources / workers > CACHED_SOURCES
              ? census.farLinks((long) BUSIEST_SOURCES * workers) * ways(input)
              : 0;
      bytes +=
          ferried * Character.BYTES
              + (sources + Math.min(ferried, LANDED_A_SOURCE * sources)) * Long.BYTES
              + relayed(input, census, workers);
    }
    return bytes;
  }

  /**
   * What relays hold to combine the values that pass them. A row's relays see its workers' keys
   * between them, so the distinct ones are those that the row would have as one worker.
   */
  private static double relayed(GraphInput input, Census census, int workers) {
    int columns = Tuning.DEFAULT.columns(workers, workers);
    if (columns == 1) {
      return 0;
    }
    return keys(input, census::remoteKeys, workers) * PASSING_KEY_BYTES
        + keys(input, census::remoteKeys, Math.ceilDiv(workers, columns)) * COMBINED_KEY_BYTES;
  }

  /** The packed links are let go only once they have all been put in order. */
  private static double loading(GraphInput input, Census census, int workers) {
    double packed = (census.packedBytes() + census.links() * weightBytes(input)) * ways(input);
    return packed
        + orders(input, census)
        + census.sources() * LOADING_SOURCE_BYTES
        + keys(input, census::keys, workers) * (Character.BYTES + packedKeyBytes(census));
  }

  /** The links themselves, by target for sending along them and by source for following them. */
  private static double orders(GraphInput input, Census census) {
    int byTarget = Integer.BYTES + weightBytes(input);
    int bySource =
        (census.idBits() > Integer.SIZE ? Long.BYTES : Integer.BYTES) + weightBytes(input);
    int each =
        switch (input.use()) {
          case SEND_ALONG -> byTarget;
          case FOLLOW -> bySource;
          case BOTH -> byTarget + bySource;
        };
    return (double) census.links() * ways(input) * each;
  }

  /** With undirected links a worker has twice as many, as if there were half as many workers. */
  private static double keys(GraphInput input, IntToDoubleFunction ofWorkers, int workers) {
    return ofWorkers.applyAsDouble(Math.max(1, workers / ways(input)))
        * Math.min(workers, ways(input));
  }

  /** Ascending ids are packed by how far they are from the first of a few hundred. */
  private static double packedKeyBytes(Census census) {
    return (census.idBits() - Math.log((double) Math.max(1, census.pages())) / Math.log(2) + 10)
        / Byte.SIZE;
  }

  private static int weightBytes(GraphInput input) {
    return input.weighted() ? Double.BYTES : 0;
  }

  private static int ways(GraphInput input) {
    return input.undirected() ? 2 : 1;
  }
}
