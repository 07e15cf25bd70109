package tessera.engine.forecast;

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
import tessera.api.LinkInput;
import tessera.api.Links;
import tessera.api.LongTable;
import tessera.api.Points;
import tessera.api.Table;
import tessera.api.VectorTable;
import tessera.engine.exchange.Tuning;
import tessera.engine.job.Declarations;
import tessera.engine.port.FileStore;
import tessera.engine.port.LinkSource;
import tessera.engine.vectors.PointFiles;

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
  private final List<Census> censuses = new ArrayList<>();
  private final List<PointFiles> vectors = new ArrayList<>();

  /** Samples the job's inputs. */
  public Forecast(Declarations job, FileStore files, LinkSource source) throws IOException {
    this.job = job;
    for (Links links : job.allLinks()) {
      censuses.add(Census.take(source, links.input()));
    }
    for (Points points : job.allPoints()) {
      vectors.add(PointFiles.list(files, points.location()));
    }
  }

  /**
   * What the first input of each kind holds, under the names that the {@code loaded} event uses.
   */
  public Map<String, Long> counts() {
    Map<String, Long> counts = new LinkedHashMap<>();
    if (!censuses.isEmpty()) {
      counts.put("pages", censuses.getFirst().pages());
      counts.put("links", censuses.getFirst().links() * ways(job.allLinks().getFirst().input()));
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
    for (Links links : job.allLinks()) {
      bytes.put(links.name(), (long) held(links.input(), censuses.get(links.index()), workers));
    }
    for (Points points : job.allPoints()) {
      PointFiles files = vectors.get(points.index());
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
    for (Links links : job.allLinks()) {
      loading += loading(links.input(), censuses.get(links.index()), workers);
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
    return keys instanceof Keys.PagesOf(Links links)
        ? Optional.of(censuses.get(links.index()))
        : Optional.empty();
  }

  private static double held(LinkInput input, Census census, int workers) {
    double pages = census.pages() * (PAGE_BYTES + weightBytes(input));
    double bytes =
        pages
            + orders(input, census)
            + keys(input, census::keys, workers) * (KEY_BYTES + packedKeyBytes(census));
    if (input.use() != LinkInput.Use.FOLLOW) {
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
  private static double relayed(LinkInput input, Census census, int workers) {
    int columns = Tuning.DEFAULT.columns(workers, workers);
    if (columns == 1) {
      return 0;
    }
    return keys(input, census::remoteKeys, workers) * PASSING_KEY_BYTES
        + keys(input, census::remoteKeys, Math.ceilDiv(workers, columns)) * COMBINED_KEY_BYTES;
  }

  /** The packed links are let go only once they have all been put in order. */
  private static double loading(LinkInput input, Census census, int workers) {
    double packed = (census.packedBytes() + census.links() * weightBytes(input)) * ways(input);
    return packed
        + orders(input, census)
        + census.sources() * LOADING_SOURCE_BYTES
        + keys(input, census::keys, workers) * (Character.BYTES + packedKeyBytes(census));
  }

  /** The links themselves, by target for sending along them and by source for following them. */
  private static double orders(LinkInput input, Census census) {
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
  private static double keys(LinkInput input, IntToDoubleFunction ofWorkers, int workers) {
    return ofWorkers.applyAsDouble(Math.max(1, workers / ways(input)))
        * Math.min(workers, ways(input));
  }

  /** Ascending ids are packed by how far they are from the first of a few hundred. */
  private static double packedKeyBytes(Census census) {
    return (census.idBits() - Math.log((double) Math.max(1, census.pages())) / Math.log(2) + 10)
        / Byte.SIZE;
  }

  private static int weightBytes(LinkInput input) {
    return input.weighted() ? Double.BYTES : 0;
  }

  private static int ways(LinkInput input) {
    return input.undirected() ? 2 : 1;
  }
}
