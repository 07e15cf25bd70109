package tessera.graph.leiden;

import java.util.Optional;
import tessera.api.Aggregate;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.ExactTotal;
import tessera.api.Kernel;
import tessera.api.LongTable;
import tessera.api.Options;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Tables;
import tessera.graph.Graph;

/**
 * The Leiden algorithm (Traag, Waltman and van Eck, 2019), for a job to call on any undirected
 * graph whose edges can be followed. It repeats three phases on ever smaller {@link Level}s:
 *
 * <ol>
 *   <li>Vertices move to the neighbouring community that raises the modularity most.
 *   <li>Within each community, single vertices join into connected <em>groups</em>.
 *   <li>Each group becomes a vertex of the next level, where it starts in its community.
 * </ol>
 *
 * <p>It ends when no vertex joins another. The result is the vertices of that last level, so every
 * community is connected. Vertices take {@link Turn}s by a hash of their ids as they came in, and
 * weights are whole numbers, so the result does not depend on the partitions.
 */
public final class Communities {
  /** What to declare the graph with, for the default settings. */
  public static final Graph.Reservation MEMORY = Settings.DEFAULT.memory();

  /** What kernels derive for a vertex of any level. */
  private static final int DERIVED_VERTEX_BYTES = 32;

  /** A coarse vertex also has the five tables of its {@link Level}, and its place in the graph. */
  private static final int COARSE_VERTEX_BYTES = DERIVED_VERTEX_BYTES + 5 * 32 + 14;

  private static final long SEQUENTIAL_EDGE_BYTES = 50;

  /** Vertices stop moving when a sweep adds less than this to the modularity. */
  private static final double MIN_SWEEP_GAIN = 1e-4;

  private static final double MIN_ITERATION_GAIN = 1e-4;
  private static final int MAX_SWEEPS = 16;

  /** An iteration that adds less than this part of the modularity is the last. */
  private static final double MIN_RELATIVE_GAIN = 0.005;

  /** Two vertices cannot join in a turn that they share, which they seldom do so many times. */
  private static final int MAX_JOINING_SWEEPS = 8;

  /** Weights add up to about 2 to this power at most, so that doubles hold all sums exactly. */
  private static final int WEIGHT_BITS = 50;

  /**
   * What a user may choose.
   *
   * @param resolution a greater one gives smaller communities
   * @param iterations how often the whole algorithm runs, at most, each time from the communities
   *     so far
   * @param sequentialEdges one thread finishes a coarse graph of at most so many edges, in about 50
   *     bytes for each
   */
  public record Settings(double resolution, int iterations, long seed, int sequentialEdges) {
    public static final Settings DEFAULT = new Settings(1, 3, 0, 2_000_000);

    public Settings {
      if (!(resolution >= 0 && Double.isFinite(resolution)) || iterations < 1) {
        throw new IllegalArgumentException("Leiden needs a resolution from 0, and an iteration");
      }
    }

    /** What to declare the graph with. */
    public Graph.Reservation memory() {
      var later =
          new Graph.Reservation.Later(COARSE_VERTEX_BYTES, SEQUENTIAL_EDGE_BYTES * sequentialEdges);
      return new Graph.Reservation(DERIVED_VERTEX_BYTES, 0, 0, later);
    }

    /** Reads {@code --resolution}, {@code --iterations} and {@code --seed}. */
    public static Settings from(Options options) {
      options.describe("--resolution", "A greater one gives smaller communities.");
      options.describe(
          "--iterations", "How often to run at most, each time from the communities so far.");
      options.describe("--seed", "Chooses the order in which vertices move.");
      options.describe(
          "--sequential-edges", "One thread finishes a coarse graph of at most so many edges.");
      return new Settings(
          options.number("--resolution", 0, 1e9, DEFAULT.resolution),
          (int) options.integer("--iterations", 1, 100, DEFAULT.iterations),
          options.integer("--seed", 0, Long.MAX_VALUE, DEFAULT.seed),
          (int) options.integer("--sequential-edges", 0, 1 << 29, DEFAULT.sequentialEdges));
    }
  }

  /** How many communities there are, and their modularity at the chosen resolution. */
  public record Result(long count, double modularity) {
    Result plus(Result other) {
      return new Result(count + other.count, modularity + other.modularity);
    }
  }

  private final Graph graph;
  private final Settings settings;
  private final Hierarchy hierarchy;
  private final Level first;
  private final Level later;
  private final LastLevels last;

  private final Aggregate<ExactTotal> weight;
  private final Kernel<Codec.Nothing> weigh;
  private final Kernel<Codec.Nothing> findSmallest;
  private final Kernel<Codec.Nothing> label;

  private Communities(Tables tables, Graph graph, Settings settings) {
    this.graph = graph;
    this.settings = settings;
    String name = graph.name();
    hierarchy = Hierarchy.declare(tables, graph);
    first = new Level(tables, graph, hierarchy);
    later = new Level(tables, hierarchy.coarse().graph(), hierarchy);
    last = new LastLevels(tables, hierarchy, later);
    weight = tables.aggregate(name + "_weight", ExactTotal.CODEC, ExactTotal::merge);
    weigh = tables.kernel(name + "-weigh", this::weigh);
    findSmallest = tables.kernel(name + "-find-smallest", this::findSmallest);
    label = tables.kernel(name + "-label-communities", this::label);
  }

  /** Adds its tables and kernels to a job's. */
  public static Communities declare(Tables tables, Graph graph, Settings settings) {
    if (!graph.input().undirected() || !graph.input().use().follows()) {
      throw new IllegalArgumentException(
          "Leiden needs edges that lead bothWays(), and GraphInput.Use.FOLLOW or BOTH");
    }
    return new Communities(tables, graph, settings);
  }

  /** After {@link #run}: for each vertex, the smallest id in its community. */
  public LongTable labels() {
    return hierarchy.tops();
  }

  /** Finds the communities of the graph as it is now. */
  public Result run(Controller controller) {
    controller.pass(weigh);
    double scale = graph.input().weighted() ? scale(controller) : 1;
    Result result = new Result(0, 0);
    for (int iteration = 0; iteration < settings.iterations; iteration++) {
      Optional<Result> better = iterate(controller, scale, iteration);
      Result before = result;
      result = better.orElse(before);
      if (iteration > 0
          && result.modularity - before.modularity
              <= MIN_RELATIVE_GAIN * Math.abs(before.modularity)) {
        break;
      }
    }
    controller.pass(findSmallest);
    controller.pass(label);
    return result;
  }

  /** The power of two that weights are twice multiplied by before they are rounded. */
  private double scale(Controller controller) {
    double total = controller.get(weight).orElseThrow().value();
    if (total >= Double.MAX_VALUE) {
      throw new BadInputException(
          "the edges' weights add up to more than a double holds; scale them down");
    }
    return Math.scalb(1.0, (WEIGHT_BITS - Math.getExponent(total)) >> 1);
  }

  /** Changes nothing if single vertices gain next to nothing on the last iteration. */
  private Optional<Result> iterate(Controller controller, double scale, int iteration) {
    controller.pass(first.start, scale);
    long volume = Math.max(1, controller.get(hierarchy.volume()));
    boolean hasHubs = controller.get(hierarchy.vertices()) > 0;
    Result result = new Result(0, 0);
    long salt = Partitioner.mix(settings.seed) + iteration;
    for (Level level = first; ; level = later) {
      salt = Partitioner.mix(salt + 1);
      var objective = new Objective(settings.resolution, volume, level.isFirst() ? scale : 1);
      if (!level.isFirst()
          && hierarchy.coarse().graph().edgeCount(controller) <= settings.sequentialEdges) {
        return Optional.of(result.plus(last.run(controller, objective)));
      }
      double gain = move(controller, level, objective, salt, level.isFirst() && iteration == 0);
      if (level.isFirst() && iteration > 0 && gain < MIN_ITERATION_GAIN) {
        return Optional.empty();
      }
      // A hub may have few distinct neighbours, and so move in the next level, which merges
      // repeats.
      boolean isLast = !join(controller, level, objective, ~salt) && !(level.isFirst() && hasHubs);
      controller.pass(level.retire, new Level.Retiring(objective, isLast));
      double modularity =
          objective.modularity(
              controller.get(hierarchy.volume()), controller.get(hierarchy.gain()));
      result = result.plus(new Result(controller.get(hierarchy.vertices()), modularity));
      if (isLast) {
        return Optional.of(result);
      }
      controller.round(level.contract, objective);
      hierarchy.coarse().build(controller);
      controller.pass(later.start, 1.0);
    }
  }

  /**
   * Returns the expected gain. From singletons nearly all vertices move, so the second sweep visits
   * all without being told.
   */
  private double move(
      Controller controller, Level level, Objective objective, long salt, boolean fromSingletons) {
    double gain = 1;
    double total = 0;
    for (int sweep = 0; sweep < MAX_SWEEPS && gain >= MIN_SWEEP_GAIN; sweep++) {
      gain = 0;
      for (int turn = 0; turn < Turn.PER_SWEEP; turn++) {
        controller.round(
            level.move, new Turn(objective, salt, sweep, turn, sweep > 0 || !fromSingletons));
        gain += controller.get(hierarchy.gain()) * objective.maxGain();
      }
      total += gain;
    }
    return total;
  }

  /** Returns whether any vertex joined another. */
  private boolean join(Controller controller, Level level, Objective objective, long salt) {
    controller.pass(level.shareHashes);
    long joined = 0;
    long blocked = 1;
    for (int sweep = 0; sweep < MAX_JOINING_SWEEPS && blocked > joined; sweep++) {
      blocked = 0;
      for (int turn = 0; turn < Turn.PER_SWEEP; turn++) {
        controller.round(level.join, new Turn(objective, salt, sweep, turn, false));
        joined += controller.get(hierarchy.vertices());
        blocked += controller.get(hierarchy.blocked());
      }
    }
    return joined > 0;
  }

  private void weigh(Partition partition) {
    partition.clear(labels());
    if (!graph.input().weighted()) {
      return;
    }
    ExactTotal total = new ExactTotal();
    partition
        .of(graph)
        .forEachVertex(vertex -> total.add(Math.min(vertex.outWeight(), Double.MAX_VALUE)));
    partition.update(weight, total);
  }

  private void findSmallest(Partition partition) {
    long signFlip = signFlip(partition);

    partition
        .of(hierarchy.tops())
        .forEach((id, offset) -> first.nominate(partition, id + offset, id ^ signFlip));
  }

  private void label(Partition partition) {
    long signFlip = signFlip(partition);
    long[] smallest = first.leastNominated(partition, hierarchy.topsOf(partition));
    int[] index = {0};
    partition.clear(labels());
    partition
        .of(graph)
        .forEachVertex(vertex -> vertex.update(labels(), smallest[index[0]++] ^ signFlip));
  }

  /** Makes the signed order of longs that of the ids. */
  private long signFlip(Partition partition) {
    return partition.of(graph).ids().areSigned() ? 0 : Long.MIN_VALUE;
  }
}
