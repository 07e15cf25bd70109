package tessera.core.coordinator.checkpoint;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import tessera.api.Partitioner;
import tessera.api.ServedTable;
import tessera.api.TableRequest;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.JobMetadata.UnstoredKeys;
import tessera.core.metadata.Term;
import tessera.core.spi.RecordGate;
import tessera.core.store.Dataset;
import tessera.core.store.Manifest;
import tessera.core.store.StoreCopy;
import tessera.core.store.StoreLayout;
import tessera.protocol.Request;

/**
 * What a serving job's checkpoints have changed, and a cluster that started from the store now
 * would lack. No read may show that. An update of a served table changes one key; any other call or
 * kernel may change anything. Runs on the event loop.
 *
 * <p>The keys are recorded with each checkpoint, so that a leader which is elected during an outage
 * can answer reads of the others.
 */
final class UnstoredChanges {
  /** Beyond these, anything counts as changed. */
  private static final int MOST_KEYS = 1 << 16;

  private static final int MOST_RECORDED_KEYS = 256;
  private static final int MOST_SPANS = 16;

  /** The hashes of some keys, or anything at all. */
  private record Keys(boolean anything, Set<Long> hashes) {
    static final Keys ANYTHING = new Keys(true, Set.of());

    static Keys of(List<Request.Call> calls) {
      Set<Long> hashes = new TreeSet<>();
      for (Request.Call call : calls) {
        if (!call.service().startsWith(ServedTable.serviceName("")) || hashes.size() > MOST_KEYS) {
          return ANYTHING;
        }
        long table = Partitioner.mix(call.service().hashCode());
        call.requests().forEach(each -> keyOf(each).ifPresent(key -> hashes.add(table + key)));
      }
      return new Keys(false, hashes);
    }

    private static Optional<Long> keyOf(byte[] request) {
      try {
        return switch (TableRequest.CODEC.decode(request)) {
          case TableRequest.Get get -> Optional.of(get.key());
          case TableRequest.Update update -> Optional.of(update.key());
          case TableRequest.GetStamp _ -> Optional.empty();
        };
      } catch (RuntimeException _) {
        // The table refuses it too.
        return Optional.empty();
      }
    }

    boolean isEmpty() {
      return !anything && hashes.isEmpty();
    }

    boolean overlaps(Keys others) {
      return !isEmpty()
          && !others.isEmpty()
          && (anything || others.anything || !Collections.disjoint(hashes, others.hashes));
    }

    Keys with(Keys others, int most) {
      if (anything || others.anything || hashes.size() + others.hashes.size() > most) {
        return ANYTHING;
      }
      Set<Long> both = new TreeSet<>(hashes);
      both.addAll(others.hashes);
      return new Keys(false, both);
    }
  }

  /** What the checkpoints with ids from {@code first} to {@code last} have changed. */
  private record Span(long first, long last, Keys keys) {}

  private final JobMetadata metadata;
  private final Dataset dataset;
  private final Runnable stored;
  private final Deque<Span> spans = new ArrayDeque<>();

  /** If the job has no copy in a store: the last checkpoint whose record is there. */
  private long recordStored;

  /** {@code stored} runs when the store has got a record that the dataset does not tell of. */
  UnstoredChanges(JobMetadata metadata, Dataset dataset, Runnable stored) {
    this.metadata = metadata;
    this.dataset = dataset;
    this.stored = stored;
    for (Manifest inherited : metadata.checkpoint.get().stream().toList()) {
      Optional<Keys> keys =
          metadata
              .unstoredKeys
              .get()
              .filter(recorded -> recorded.checkpoint() == inherited.id())
              .map(recorded -> new Keys(false, new TreeSet<>(recorded.hashes())));
      spans.add(new Span(0, inherited.id(), keys.orElse(Keys.ANYTHING)));
      awaitRecordOf(inherited.id());
    }
  }

  /**
   * Adds to the write that records a checkpoint.
   *
   * @param updates the calls that it is the first to cover, unless a kernel has run too
   */
  void recording(long checkpoint, Optional<List<Request.Call>> updates, Term.Changes changes) {
    dropStored();
    if (!applies()) {
      metadata.unstoredKeys.clear(changes);
      return;
    }
    Keys keys = updates.map(Keys::of).orElse(Keys.ANYTHING);
    if (!keys.isEmpty()) {
      add(checkpoint, keys);
      changes.then(() -> awaitRecordOf(checkpoint));
    }
    Keys all =
        spans.stream()
            .map(Span::keys)
            .reduce(Keys.of(List.of()), (some, more) -> some.with(more, MOST_RECORDED_KEYS));
    if (all.anything) {
      metadata.unstoredKeys.clear(changes);
    } else {
      metadata.unstoredKeys.set(new UnstoredKeys(checkpoint, List.copyOf(all.hashes)), changes);
    }
  }

  private void add(long checkpoint, Keys keys) {
    if (spans.size() < MOST_SPANS) {
      spans.add(new Span(checkpoint, checkpoint, keys));
    } else {
      Span last = spans.removeLast();
      spans.add(new Span(last.first, checkpoint, last.keys.with(keys, MOST_KEYS)));
    }
  }

  /** Whether a read that was answered from this checkpoint may show any of them. */
  boolean mayShowIn(Request.Call read, long checkpoint) {
    dropStored();
    if (spans.isEmpty() || spans.getFirst().first > checkpoint) {
      return false;
    }
    Keys keys = Keys.of(List.of(read));
    return spans.stream().anyMatch(span -> span.first <= checkpoint && span.keys.overlaps(keys));
  }

  private boolean applies() {
    return metadata.job().serves() && !metadata.term.gate().store().isEmpty();
  }

  private void dropStored() {
    Optional<StoreCopy> copy = dataset.storeCopy();
    if (!applies()) {
      spans.clear();
    } else if (copy.isPresent()) {
      // The job may have gone back to the copy.
      long latest = dataset.latest().map(Manifest::id).orElse(0L);
      boolean isLogged = metadata.term.gate().hasInherited();
      spans.removeIf(span -> isLogged && copy.get().covers(Math.min(span.last, latest)));
    } else {
      spans.removeIf(span -> span.last <= recordStored);
    }
  }

  private void awaitRecordOf(long checkpoint) {
    if (applies() && StoreLayout.checkpointOf(metadata.spec()).isEmpty()) {
      metadata.term.await(
          RecordGate.Need.STORED,
          () -> {
            recordStored = checkpoint;
            stored.run();
          });
    }
  }
}
