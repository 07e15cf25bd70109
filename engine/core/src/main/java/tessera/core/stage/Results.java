package tessera.core.stage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.input.PagePool;

/**
 * The results that one worker holds. Safe for any thread.
 *
 * <p>A stage's results lie one after another in a few files, one for each task that ran at once,
 * since an open file takes descriptors and a buffer. A file goes when no result has a block in it.
 */
final class Results {
  /** So much of the heap may hold results. The rest are left to the page cache and the disk. */
  private static final int HEAP_FRACTION = 8;

  /** Inboxes stay in memory until all temporary files take this fraction of the heap. */
  private static final int INBOX_HEAP_FRACTION = 16;

  private final LocalFiles localFiles;
  private final Map<Long, Map<Integer, Result>> byStage = new TreeMap<>();
  private final Set<LocalFile> files = new LinkedHashSet<>();

  /** By stage, the files that no task is writing. */
  private final Map<Long, Deque<LocalFile>> idle = new HashMap<>();

  private final Map<Long, Inbox> inboxes = new TreeMap<>();

  /** By stage, the file for copies that are made beside steps. */
  private final Map<Long, LocalFile> copyFiles = new HashMap<>();

  private final List<LocalFile> beingCopiedInto = new ArrayList<>();
  private final Set<Long> superseded = new HashSet<>();
  private long changes;
  private final PagePool pool = new PagePool();
  private long heapLimit = -1;

  Results(LocalFiles localFiles) {
    this.localFiles = localFiles;
  }

  synchronized Optional<Result> find(long stage, int task) {
    return Optional.ofNullable(byStage.getOrDefault(stage, Map.of()).get(task));
  }

  /** One that the driver knows to be here. */
  Result get(long stage, int task) {
    return find(stage, task)
        .orElseThrow(() -> new IllegalStateException("the result of task " + task + " is gone"));
  }

  Command.Summary summaryOf(long stage, int task) {
    Block summary = get(stage, task).summary();
    return new Command.Summary(task, summary.tag(), summary.bytes().read(new byte[0]));
  }

  /** An earlier one with the same digest stays, since others may be halfway through reading it. */
  synchronized void put(long stage, int task, Result result) {
    changes++;
    byStage
        .computeIfAbsent(stage, _ -> new TreeMap<>())
        .merge(
            task, result, (old, _) -> old.summary().tag() == result.summary().tag() ? old : result);
  }

  private void putIfAbsent(long stage, int task, Result result) {
    byStage.computeIfAbsent(stage, _ -> new TreeMap<>()).putIfAbsent(task, result);
  }

  /** Takes copies of whole results, and the file that they are in. */
  synchronized void adopt(long stage, List<Block> blocks, LocalFile file) {
    files.add(file);

    blocks.stream()
        .collect(Collectors.groupingBy(Block::task))
        .forEach((task, its) -> putIfAbsent(stage, task, Result.Writer.copy(its)));
  }

  synchronized List<Holding> holdings(int worker) {
    List<Holding> all = new ArrayList<>();
    byStage.forEach(
        (stage, results) ->
            results.forEach((task, result) -> all.add(Holding.of(stage, task, worker, result))));
    return all;
  }

  synchronized Collector.Listing list(long stage) {
    Map<Integer, Result> held = byStage.getOrDefault(stage, Map.of());
    return new Collector.Listing(
        held.keySet().stream().mapToInt(Integer::intValue).toArray(),
        held.values().stream().mapToLong(result -> result.summary().tag()).toArray());
  }

  /** An inbox that it has for the stage already stays as it is. */
  synchronized Inbox openInbox(long stage, Inbox.Cells cells, long heapBytes) {
    return inboxes.computeIfAbsent(
        stage,
        _ -> new Inbox(cells, () -> localFiles.createTemporary(heapBytes / INBOX_HEAP_FRACTION)));
  }

  synchronized Optional<Inbox> inbox(long stage) {
    return Optional.ofNullable(inboxes.get(stage));
  }

  synchronized void closeInbox(long stage) {
    Optional.ofNullable(inboxes.remove(stage)).ifPresent(Inbox::close);
  }

  synchronized List<Command.Claim> claims(int worker) {
    return inboxes.entrySet().stream()
        .map(each -> new Command.Claim(each.getKey(), worker, each.getValue().cells))
        .toList();
  }

  /** A file for one task to write, until it gives it back. */
  synchronized LocalFile takeFile(long stage, long heapBytes) {
    if (heapLimit < 0) {
      heapLimit = heapBytes / HEAP_FRACTION;
    }
    LocalFile file = idle.computeIfAbsent(stage, _ -> new ArrayDeque<>()).poll();
    if (file == null) {
      file = localFiles.createIn(pool, heapLimit);
      files.add(file);
    }
    return file;
  }

  synchronized void giveBack(long stage, LocalFile file) {
    idle.computeIfAbsent(stage, _ -> new ArrayDeque<>()).push(file);
  }

  /** A file on the disk, which several threads may fill. No step deletes it until that ends. */
  synchronized LocalFile beginCopying(long stage) {
    LocalFile file = copyFiles.computeIfAbsent(stage, _ -> localFiles.create());
    files.add(file);
    beingCopiedInto.add(file);
    return file;
  }

  synchronized void endCopying(LocalFile file) {
    beingCopiedInto.remove(file);
  }

  /** A stage's results will be read again only if later ones are lost. */
  synchronized void supersede(long stage) {
    changes++;
    superseded.add(stage);
  }

  synchronized boolean isSuperseded(long stage) {
    return superseded.contains(stage);
  }

  /** Grows as tasks end here, and as stages become whole. */
  synchronized long changes() {
    return changes;
  }

  synchronized boolean hasFile(LocalFile file) {
    return files.contains(file);
  }

  /** Only while no task runs. */
  synchronized void drop(long[] stages) {
    for (long stage : stages) {
      byStage.remove(stage);
      supersede(stage);
      closeInbox(stage);
    }
    closeUnused();
  }

  /** Drops all but some results of one stage. Only while no task runs. */
  synchronized void keepOnly(long stage, IntPredicate tasks) {
    byStage.keySet().retainAll(Set.of(stage));
    byStage.values().forEach(results -> results.keySet().removeIf(task -> !tasks.test(task)));
    closeUnused();
  }

  private void closeUnused() {
    Set<LocalFile> used = new HashSet<>(beingCopiedInto);
    for (Map<Integer, Result> results : byStage.values()) {
      results.values().forEach(each -> each.blocks().forEach(b -> used.add(b.bytes().file())));
    }
    files.stream().filter(file -> !used.contains(file)).forEach(LocalFile::close);
    files.retainAll(used);
    copyFiles.values().retainAll(used);
    idle.values().forEach(each -> each.retainAll(used));
  }

  /** Of all the results of a stage that are here. */
  synchronized long bytesOf(long stage) {
    return byStage.getOrDefault(stage, Map.of()).values().stream().mapToLong(Result::bytes).sum();
  }

  /** Of one section of all the results of a stage that are here. */
  synchronized long bytesOf(long stage, int section) {
    return byStage.getOrDefault(stage, Map.of()).values().stream()
        .flatMap(result -> result.blocks(section).stream())
        .mapToLong(block -> block.bytes().length())
        .sum();
  }

  long heapBytes() {
    return pool.bytes();
  }

  synchronized long diskBytes() {
    return files.stream().mapToLong(LocalFile::bytes).sum();
  }

  /** Only while no task runs. The pool can give back only all of its memory. */
  synchronized void makeWay(long heapBytes) {
    List.copyOf(inboxes.keySet()).forEach(this::closeInbox);
    if (pool.bytes() > heapBytes) {
      heapLimit = 0;
      files.forEach(LocalFile::leavePool);
    }
    files.forEach(LocalFile::yieldCache);
  }
}
