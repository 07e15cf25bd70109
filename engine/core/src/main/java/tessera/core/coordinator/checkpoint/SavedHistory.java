package tessera.core.coordinator.checkpoint;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Function;
import java.util.stream.Stream;
import tessera.core.driver.program.History;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Term;
import tessera.core.store.Dataset;
import tessera.core.store.Manifest;
import tessera.core.store.StoreCopy;
import tessera.protocol.Wire;

/**
 * Saves a program's history with each checkpoint. Runs on the event loop.
 *
 * <p>A short history lies in the manifest. Of a long one, the manifest holds only the latest
 * entries, and the keys of the <em>pages</em> that hold the others. A page is written once, so a
 * checkpoint writes only what the history has gained. Pages are written one after another and
 * before the manifest, so another job's write waits for at most one of them.
 */
public final class SavedHistory {
  /** A page has at least this many bytes, and fewer than twice as many. */
  public static final int PAGE_BYTES = 512 << 10;

  private static final int PAGES_PER_BATCH = 16;

  /** The first byte of a {@link Paged}. A whole history starts with an even one. */
  private static final byte PAGED = 1;

  /** The entries after those of the batch before, up to {@code end}. */
  private record Batch(int end, List<String> pages) {}

  private record Paged(List<Batch> batches, byte[] latestEntries) {}

  private final JobMetadata metadata;
  private final Dataset dataset;
  private final int pageBytes;

  /** Of the history that this epoch last began to save. */
  private final List<Batch> batches = new ArrayList<>();

  private final Queue<Map.Entry<String, byte[]>> unwritten = new ArrayDeque<>();
  private History last = History.EMPTY;
  private Runnable afterLastPage = () -> {};
  private boolean writing;

  public SavedHistory(JobMetadata metadata, Dataset dataset, int pageBytes) {
    this.dataset = dataset;
    this.metadata = metadata;
    this.pageBytes = pageBytes;
  }

  /** The history of the job's checkpoint. */
  public static History read(JobMetadata metadata, Manifest checkpoint) {
    Paged paged = decode(checkpoint.history());
    History history = History.EMPTY;
    for (Batch batch : paged.batches) {
      history = history.followedBy(metadata.historyPages.read(batch.pages));
    }
    return history.followedBy(paged.latestEntries);
  }

  /** Whether that history counts on files that kernels have staged. It reads a batch at a time. */
  public static boolean hasParts(JobMetadata metadata, Manifest checkpoint) {
    Paged paged = decode(checkpoint.history());
    return Stream.concat(
            paged.batches.stream().map(batch -> metadata.historyPages.read(batch.pages)),
            Stream.of(paged.latestEntries))
        .anyMatch(entries -> History.decode(entries).hasParts());
  }

  /**
   * Adds to a write the pages of a restored job's history, and that it began elsewhere. Returns
   * what the manifest is to hold.
   */
  public static byte[] restore(JobMetadata metadata, History history, Term.Changes changes) {
    metadata.fromBackup.set(new JobMetadata.FromBackup(), changes);
    return paginate(
        history,
        new ArrayList<>(),
        PAGE_BYTES,
        page -> {
          String key = metadata.historyPages.newKey();
          metadata.historyPages.put(key, page, changes);
          return key;
        });
  }

  /** Goes on from the checkpoint that an epoch starts from, whose pages are not written again. */
  public void resume(Optional<Manifest> checkpoint) {
    last = checkpoint.map(saved -> read(metadata, saved)).orElse(History.EMPTY);
    batches.clear();
    checkpoint.ifPresent(saved -> batches.addAll(decode(saved.history()).batches));
  }

  /** The history that this epoch resumed from, or last began to save. */
  public History last() {
    return last;
  }

  /** Begins to write a history's new pages. Returns what the manifest is to hold. */
  public byte[] begin(History history) {
    int shared = history.entriesSharedWith(last);
    Iterator<String> replaced =
        batches.stream()
            .filter(batch -> batch.end > shared)
            .flatMap(batch -> batch.pages.stream())
            .toList()
            .iterator();
    batches.removeIf(batch -> batch.end > shared);
    last = history;
    byte[] saved =
        paginate(
            history,
            batches,
            pageBytes,
            page -> {
              // Each step of a loop records all shared values anew, mostly with the same bytes.
              List<String> before = replaced.hasNext() ? List.of(replaced.next()) : List.of();
              if (Arrays.equals(metadata.historyPages.read(before), page)) {
                return before.getFirst();
              }
              String key = metadata.historyPages.newKey();
              unwritten.add(Map.entry(key, page));
              return key;
            });
    writeNextPage();
    return saved;
  }

  /**
   * Adds batches for the entries that none holds yet, as far as they fill pages. A batch is read
   * whole, so it is kept small. Returns what the manifest is to hold.
   */
  private static byte[] paginate(
      History history, List<Batch> batches, int pageBytes, Function<byte[], String> keyOfNewPage) {
    byte[] latest = History.EMPTY.encode();
    for (History run : history.cut(endOf(batches), (long) PAGES_PER_BATCH * pageBytes)) {
      byte[] entries = run.encodeFrom(endOf(batches));
      int count = entries.length / pageBytes;
      List<String> keys = new ArrayList<>();
      for (int page = 0; page < count; page++) {
        int to = page == count - 1 ? entries.length : (page + 1) * pageBytes;
        keys.add(keyOfNewPage.apply(Arrays.copyOfRange(entries, page * pageBytes, to)));
      }
      if (keys.isEmpty()) {
        latest = entries;
      } else {
        batches.add(new Batch(run.size(), keys));
      }
    }
    if (batches.isEmpty()) {
      return latest;
    }
    byte[] paged = Wire.encode(Paged.class, new Paged(batches, latest));
    return ByteBuffer.allocate(1 + paged.length).put(PAGED).put(paged).array();
  }

  private static int endOf(List<Batch> batches) {
    return batches.isEmpty() ? 0 : batches.getLast().end;
  }

  /**
   * Runs the action once the last page has been handed to the metadata store, unless the epoch ends
   * first.
   */
  public void afterLastPage(Runnable action) {
    if (unwritten.isEmpty()) {
      action.run();
    } else {
      afterLastPage = action;
    }
  }

  public void epochEnded() {
    unwritten.clear();
    batches.clear();
    last = History.EMPTY;
    afterLastPage = () -> {};
  }

  /**
   * Deletes the pages that no checkpoint names that is recorded, being recorded, in flight or in a
   * store.
   */
  public void deleteUnusedPages(Term.Changes changes) {
    List<Batch> used = new ArrayList<>(batches);
    Stream.of(
            dataset.recorded().stream(),
            dataset.latest().stream(),
            dataset.storeCopy().stream().flatMap(StoreCopy::manifests))
        .flatMap(manifests -> manifests)
        .forEach(saved -> used.addAll(decode(saved.history()).batches));
    metadata.historyPages.retain(
        used.stream().flatMap(batch -> batch.pages.stream()).toList(), changes);
  }

  private void writeNextPage() {
    if (writing || unwritten.isEmpty()) {
      return;
    }
    writing = true;
    Term.Changes changes = new Term.Changes();
    deleteUnusedPages(changes);
    Map.Entry<String, byte[]> page = unwritten.remove();
    metadata.historyPages.put(page.getKey(), page.getValue(), changes);
    metadata.term.write(
        changes,
        () -> {
          writing = false;
          writeNextPage();
        });
    if (unwritten.isEmpty()) {
      Runnable action = afterLastPage;
      afterLastPage = () -> {};
      action.run();
    }
  }

  private static Paged decode(byte[] saved) {
    return saved[0] == PAGED
        ? Wire.decode(Paged.class, Arrays.copyOfRange(saved, 1, saved.length))
        : new Paged(List.of(), saved);
  }
}
