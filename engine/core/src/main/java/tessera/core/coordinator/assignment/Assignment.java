package tessera.core.coordinator.assignment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.api.Partitioner;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.JobMetadata.Owners;
import tessera.core.step.InputTable;
import tessera.protocol.Member;

/** Decides who owns which partitions, moving as few as it can. */
public final class Assignment {
  /** Several partitions a worker let a dead one's load be spread; too many make messages tiny. */
  private static final int PARTITIONS_PER_WORKER = 8;

  /**
   * Clusters of these sizes have twice as many. Enough survivors can then take one each, so that a
   * loss costs them half the memory and time, and workers still exchange heavy rounds directly.
   */
  private static final int MIN_MEDIUM_CLUSTER = 65;

  private static final int MAX_MEDIUM_CLUSTER = 128;

  private static final int LARGE_CLUSTER = 256;

  /** From here on, waiting for few workers to rebuild a lost one costs more than short messages. */
  private static final long LARGE_INPUT_BYTES_PER_WORKER = 128 << 20;

  /** A round takes so little over this much that doubling it hardly shows on a wide cluster. */
  private static final long LIGHT_BYTES_PER_PARTITION = 32 << 20;

  private static final int MAX_PARTITIONS = 1 << 16;

  /** In shares: for its memory's sake, a worker with so much is given no lost partition. */
  private static final double MAX_SHARE = 1.25;

  private Assignment() {}

  /**
   * The fewest partitions that each of so many workers starts with, unless the job says otherwise.
   */
  public static int partitionsPerWorker(int workers) {
    if (workers >= MIN_MEDIUM_CLUSTER && workers <= MAX_MEDIUM_CLUSTER) {
      return 2 * PARTITIONS_PER_WORKER;
    }
    return PARTITIONS_PER_WORKER / (workers > LARGE_CLUSTER ? 2 : 1);
  }

  /**
   * The owners for a job's next epoch.
   *
   * @param before who would own each partition if all of them were members
   * @param members in rank order
   * @param even whether a first load gives all members the same share
   */
  public static Owners of(
      JobMetadata metadata,
      Optional<Owners> before,
      List<Member> members,
      boolean even,
      Function<Member, Optional<Double>> slowness) {
    if (before.isEmpty()) {
      return first(members, requestedPartitions(metadata, members));
    } else if (metadata.inputs.get().isEmpty()) {
      return whileLoading(before.get(), members, even, requestedPartitions(metadata, members));
    }
    return next(
        before.get(),
        members,
        slowness,
        sizes(metadata.inputs.get().get(), before.get().owners().length));
  }

  /**
   * As the job says; or as a kept input has, if that is within a factor of two of what suits the
   * members; or else 0.
   */
  private static int requestedPartitions(JobMetadata metadata, List<Member> members) {
    int given = metadata.spec().partitions();
    int suited = first(members, 0).owners().length;
    return metadata
        .keptPartitions
        .get()
        .map(JobMetadata.Partitions::count)
        .filter(kept -> given == 0 && kept <= 2 * suited && suited <= 2 * kept)
        .orElse(given);
  }

  /**
   * Other owners, if a job that has loaded nothing has too few partitions for so large an input.
   */
  public static Optional<Owners> forInputOf(long bytes, JobMetadata metadata) {
    return changeable(metadata).flatMap(present -> forInputOf(bytes, present));
  }

  /**
   * The same, if it has too many for so little work. On a wide cluster each partition costs every
   * worker a message in each round, and the output a file.
   */
  public static Optional<Owners> forLightInputOf(long bytes, JobMetadata metadata) {
    return changeable(metadata).flatMap(present -> forLightInputOf(bytes, present));
  }

  static Optional<Owners> forLightInputOf(long bytes, Owners present) {
    int workers = present.members().size();
    int threads = present.members().stream().mapToInt(Member::threads).max().orElse(1);
    long partitions =
        workers * Math.max(threads, Math.ceilDiv(bytes / workers, LIGHT_BYTES_PER_PARTITION));
    return workers > MAX_MEDIUM_CLUSTER && 2 * partitions <= present.owners().length
        ? Optional.of(first(present.members(), (int) partitions))
        : Optional.empty();
  }

  /** The owners, if nothing has fixed the number of partitions yet. */
  private static Optional<Owners> changeable(JobMetadata metadata) {
    return metadata
        .owners
        .get()
        .filter(_ -> metadata.inputs.get().isEmpty() && metadata.checkpoint.get().isEmpty())
        .filter(present -> requestedPartitions(metadata, present.members()) == 0);
  }

  static Optional<Owners> forInputOf(long bytes, Owners present) {
    int workers = present.members().size();
    int partitions = Math.min(MAX_PARTITIONS, 2 * PARTITIONS_PER_WORKER * workers);
    return workers > MAX_MEDIUM_CLUSTER
            && bytes / workers >= LARGE_INPUT_BYTES_PER_WORKER
            && partitions > present.owners().length
        ? Optional.of(first(present.members(), partitions))
        : Optional.empty();
  }

  /** Each partition's owner in the first of two plans if that is alive, and else in the second. */
  public static Owners either(Owners first, Owners second, List<Member> alive) {
    List<Member> both = Stream.concat(first.members().stream(), second.members().stream()).toList();
    Set<Member> living = Set.copyOf(alive);
    int[] owners = first.owners().clone();
    for (int partition = 0; partition < owners.length; partition++) {
      if (!living.contains(both.get(owners[partition]))) {
        owners[partition] = first.members().size() + second.owners()[partition];
      }
    }
    return new Owners(both, owners, Math.min(first.mostWorkers(), second.mostWorkers()));
  }

  /**
   * For a first load that goes on. Survivors keep what they are building. The load ends only once
   * the lost partitions are built too, so those are spread as widely as they can be, and a newcomer
   * gets no more of them than others. A job that has grown by half gets more partitions: those are
   * built anew, from the rows that have been read.
   *
   * @param even whether newcomers take a full share instead
   */
  static Owners whileLoading(
      Owners before, List<Member> members, boolean even, int requestedPartitions) {
    Owners fresh = first(members, requestedPartitions);
    int partitions = before.owners().length;
    // A wide job may have been given few for its light input.
    int most = before.mostWorkers();
    boolean hasGrown = members.size() > (most > MAX_MEDIUM_CLUSTER ? most + most / 2 : most);
    if (hasGrown && 2 * fresh.owners().length > 3 * partitions) {
      return fresh;
    }
    int[] owners = survivingOwners(before, members);
    int[] counts = new int[members.size()];
    Arrays.stream(owners).filter(owner -> owner >= 0).forEach(owner -> counts[owner]++);
    int[] fewestFirst =
        IntStream.range(0, counts.length)
            .boxed()
            .sorted(Comparator.comparingInt(each -> counts[each]))
            .mapToInt(each -> each)
            .toArray();
    for (int partition = 0, turn = 0; partition < partitions; partition++) {
      if (owners[partition] < 0) {
        owners[partition] = fewestFirst[turn++ % counts.length];
        counts[owners[partition]]++;
      }
    }
    return even
        ? spread(before, members, _ -> 1)
        : new Owners(members, owners, Math.max(before.mostWorkers(), members.size()));
  }

  /** Gives each member partitions in proportion to its weight, moving as few as it can. */
  public static Owners spread(
      Owners before, List<Member> members, ToDoubleFunction<Member> weight) {
    int[] owners = survivingOwners(before, members);
    evenOut(owners, members.stream().mapToDouble(weight).toArray());
    return new Owners(members, owners, Math.max(before.mostWorkers(), members.size()));
  }

  /** For each partition, a member other than its owner. It seldom changes when other members do. */
  public static int[] understudies(Owners present) {
    long[] seeds =
        present.members().stream()
            .mapToLong(each -> Partitioner.mix(each.name().hashCode()))
            .toArray();
    return IntStream.range(0, present.owners().length)
        .map(
            partition ->
                IntStream.range(0, seeds.length)
                    .filter(each -> each != present.owners()[partition])
                    .boxed()
                    .max(Comparator.comparingLong(each -> Partitioner.mix(seeds[each] + partition)))
                    .orElse(0))
        .toArray();
  }

  /** Consecutive partitions for each worker, in equal numbers. */
  public static Owners first(List<Member> members, int requestedPartitions) {
    int threads = members.stream().mapToInt(Member::threads).max().orElse(1);
    int each = Math.max(partitionsPerWorker(members.size()), 2 * threads);
    if (members.size() >= PARTITIONS_PER_WORKER && members.size() <= MAX_MEDIUM_CLUSTER) {
      // One thread builds and runs an adopted partition, while the other threads wait for it.
      each = Math.max(each, Math.min(4 * threads, 2 * PARTITIONS_PER_WORKER));
    }
    int[] owners = new int[requestedPartitions > 0 ? requestedPartitions : each * members.size()];
    Arrays.setAll(owners, partition -> (int) ((long) partition * members.size() / owners.length));
    return new Owners(members, owners, members.size());
  }

  /**
   * Leaves survivors their partitions, and spreads the rest.
   *
   * @param slowness how long a worker's thread takes for a given work, if that is known; 1 is usual
   * @param sizes how much work each partition is; none is 0
   */
  static Owners next(
      Owners before,
      List<Member> members,
      Function<Member, Optional<Double>> slowness,
      double[] sizes) {
    int[] owners = survivingOwners(before, members);
    placeOrphans(owners, sizes, members.stream().map(slowness).toList());
    return new Owners(members, owners, Math.max(before.mostWorkers(), members.size()));
  }

  /** Each partition's owner among the members, or -1 if it is not one of them. */
  public static int[] survivingOwners(Owners before, List<Member> members) {
    // After a restart of every worker, each takes the partitions that it saved on its own disk.
    Function<Member, Object> identity =
        Collections.disjoint(Set.copyOf(members), before.members())
            ? Member::name
            : member -> member;
    Map<Object, Integer> numbers = new HashMap<>();
    members.forEach(member -> numbers.put(identity.apply(member), numbers.size()));
    return Arrays.stream(before.owners())
        .map(owner -> numbers.getOrDefault(identity.apply(before.members().get(owner)), -1))
        .toArray();
  }

  /**
   * Each partition's relative size, from its share of the inputs. An empty one still costs a
   * little.
   */
  public static double[] sizes(JobMetadata.Inputs inputs, int partitions) {
    double[] sizes = new double[partitions];
    Arrays.fill(sizes, 1);
    for (InputTable.Loaded input : inputs.loaded()) {
      for (int partition = 0; partition < input.sizes().length; partition++) {
        sizes[partition] += (double) input.sizes()[partition];
      }
    }
    return sizes;
  }

  /**
   * Spreads the partitions whose owner is -1 over as many workers as it can, since the job stands
   * still until all are loaded. So a worker that is half as fast gets its first when others get
   * their second. An idle newcomer gets one fewer than others, since its code has yet to be
   * compiled. Among equals they go to whoever would end a round soonest, largest first.
   */
  private static void placeOrphans(int[] owners, double[] sizes, List<Optional<Double>> slowness) {
    int workers = slowness.size();
    double[] loads = new double[workers];
    int[] counts = new int[workers];
    List<Integer> orphans = new ArrayList<>();
    for (int partition = 0; partition < owners.length; partition++) {
      if (owners[partition] < 0) {
        orphans.add(partition);
      } else {
        loads[owners[partition]] += sizes[partition];
        counts[owners[partition]]++;
      }
    }
    // A worker's partitions were cut to suit its speed, so their size says what it is good for.
    double all = Arrays.stream(sizes).sum();
    double[] usual = new double[workers];
    Arrays.setAll(usual, w -> counts[w] == 0 ? all / sizes.length : loads[w] / counts[w]);
    double allUsual = Arrays.stream(usual).sum();

    double[] paces = new double[workers];
    Arrays.setAll(paces, w -> slowness.get(w).orElse(allUsual / workers / usual[w]));
    int[] taken = new int[workers];
    orphans.sort(Comparator.comparingDouble(partition -> -sizes[partition]));
    for (int partition : orphans) {
      Comparator<Integer> bestFirst =
          Comparator.comparing((Integer w) -> loads[w] >= MAX_SHARE * all * usual[w] / allUsual)
              .thenComparingLong(
                  w -> Math.round((taken[w] + (counts[w] == 0 ? 2 : 1)) * Math.max(1, paces[w])))
              .thenComparingDouble(w -> (loads[w] + sizes[partition]) * paces[w])
              .thenComparing(Comparator.reverseOrder());
      int receiver = IntStream.range(0, workers).boxed().min(bestFirst).orElseThrow();
      owners[partition] = receiver;
      loads[receiver] += sizes[partition];
      taken[receiver]++;
    }
  }

  private static void evenOut(int[] owners, double[] weights) {
    int[] loads = new int[weights.length];
    Arrays.stream(owners).filter(owner -> owner >= 0).forEach(owner -> loads[owner]++);
    int[] quotas = quotas(loads, weights, owners.length);
    int receiver = 0;
    for (int partition = owners.length - 1; partition >= 0; partition--) {
      int owner = owners[partition];
      if (owner < 0 || loads[owner] > quotas[owner]) {
        while (loads[receiver] >= quotas[receiver]) {
          receiver++;
        }
        if (owner >= 0) {
          loads[owner]--;
        }
        loads[receiver]++;
        owners[partition] = receiver;
      }
    }
  }

  /**
   * A share for each, by its weight. The odd ones go where they weigh least, and among equals to
   * those who have most now, so that fewest move.
   */
  private static int[] quotas(int[] loads, double[] weights, int partitions) {
    double all = Arrays.stream(weights).sum();
    int[] quotas = new int[loads.length];
    Arrays.setAll(quotas, worker -> (int) (partitions * weights[worker] / all));
    Comparator<Integer> bestFirst =
        Comparator.comparingDouble((Integer worker) -> (quotas[worker] + 1) / weights[worker])
            .thenComparingInt(worker -> -loads[worker]);
    for (int given = Arrays.stream(quotas).sum(); given < partitions; given++) {
      quotas[IntStream.range(0, loads.length).boxed().min(bestFirst).orElseThrow()]++;
    }
    return quotas;
  }
}
