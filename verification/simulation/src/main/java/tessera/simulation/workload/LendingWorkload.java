package tessera.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tessera.api.Job;
import tessera.simulation.invariant.MergedExactlyOnce;
import tessera.simulation.invariant.OneRunOfAPartCounts;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.Lines;
import tessera.testkit.world.Disk;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** The {@link StampedJob} on a random graph, of numbers or of names. */
public final class LendingWorkload extends Batch implements Observer {
  private static final int PARTITION = 3;
  private static final int STAMP = 4;
  private static final int ADDED = 5;

  private final Map<String, Long> degrees = new TreeMap<>();

  /** Of the parts that borrowers have written. */
  private final Set<Long> borrowedStamps = new TreeSet<>();

  public static LendingWorkload random(Cluster cluster, String name) {
    World world = cluster.world();
    int runsForEachEffect = world.random().among(List.of(3, 12, 1000));
    Job job = (tables, options) -> new StampedJob(world, runsForEachEffect, tables, options);
    return new LendingWorkload(cluster, name, job, world.random().oneIn(2));
  }

  private LendingWorkload(Cluster cluster, String name, Job job, boolean named) {
    super(
        cluster,
        name,
        () -> job,
        List.of("--input=" + inputOf(name), "--no-header", "--ids=" + (named ? "text" : "numbers")),
        cluster.world().random().between(1, 6 * cluster.shape().workers()));
    SeededRandom random = world.random();
    int vertices = random.between(3, 600);
    long stride = random.oneIn(2) ? 1 : Long.MAX_VALUE / vertices;
    StringBuilder text = new StringBuilder();
    for (int edge = random.between(2, 3 * vertices); edge > 0; edge--) {
      String source = (named ? "https://site.org/" : "") + stride * random.below(vertices);
      String target = (named ? "https://site.org/" : "") + stride * random.below(vertices);
      degrees.merge(source, 1L, Long::sum);
      degrees.putIfAbsent(target, 0L);
      text.append(source).append(' ').append(target).append('\n');
    }
    world.shared().put(inputOf(name) + "/edges", text.toString().getBytes(UTF_8));
    world.addObserver(this);
  }

  private static String inputOf(String name) {
    return World.SHARED + "/edges-of-" + name;
  }

  @Override
  public void committed(Machine machine, Disk disk, String location) {
    int slash = location.lastIndexOf('/');
    if (location.contains("/" + submission().spec().name() + "/") && location.contains("-lent-")) {
      byte[] part = disk.filesIn(location.substring(0, slash)).get(location.substring(slash + 1));
      new String(part == null ? new byte[0] : part, UTF_8)
          .lines()
          .findFirst()
          .ifPresent(line -> borrowedStamps.add(field(line, STAMP)));
    }
  }

  @Override
  void check(String name, Map<String, byte[]> files) {
    List<String> lines = Lines.ofParts(files);
    List<String> due = new ArrayList<>();
    degrees.forEach((id, degree) -> due.add(id + " " + StampedJob.valueOf(id) + " " + degree));
    new MergedExactlyOnce(world)
        .checkOutput(
            name,
            lines.stream().map(line -> line.replaceFirst("( \\S+){3}$", "")).sorted().toList(),
            due.stream().sorted().toList());

    Map<Long, Set<Long>> stamps = new TreeMap<>();
    for (String line : lines) {
      stamps.computeIfAbsent(field(line, PARTITION), _ -> new TreeSet<>()).add(field(line, STAMP));
    }
    String totals = new String(files.getOrDefault(StampedJob.TOTALS, new byte[0]), UTF_8);
    OneRunOfAPartCounts invariant = new OneRunOfAPartCounts(world);
    invariant.checkFiles(stamps);
    invariant.checkSum("the aggregate", field(totals, 0), sumOf(lines, STAMP));
    invariant.checkSum("the tables", field(totals, 1), sumOf(lines, ADDED));
    for (long stamp : borrowedStamps) {
      boolean counted = stamps.containsValue(Set.of(stamp));
      world.reach(counted ? "a borrower's part counted" : "a borrower's part was stale");
    }
    borrowedStamps.clear();
  }

  private static long sumOf(List<String> lines, int index) {
    return lines.stream().mapToLong(line -> field(line, index)).sum();
  }

  private static long field(String line, int index) {
    return Long.parseLong(line.split(" ", -1)[index]);
  }
}
