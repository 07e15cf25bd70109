package tessera.core.metadata;

import java.util.Optional;

/** One entry of the metadata store, with the value that it has or is about to have. */
public final class MetadataEntry<T> {
  private final String key;
  private final Class<T> type;
  private Optional<T> value;

  public MetadataEntry(Term term, String key, Class<T> type) {
    this.key = key;
    this.type = type;
    value = term.inherited(key, type);
  }

  public Optional<T> get() {
    return value;
  }

  public void set(T next, Term.Changes changes) {
    value = Optional.of(next);
    changes.put(key, type, next);
  }

  /** Sets the value, and returns a new write that does only that. */
  public Term.Changes changeTo(T next) {
    value = Optional.of(next);
    return new Term.Changes().put(key, type, next);
  }

  public void clear(Term.Changes changes) {
    if (value.isPresent()) {
      value = Optional.empty();
      changes.delete(key);
    }
  }
}
