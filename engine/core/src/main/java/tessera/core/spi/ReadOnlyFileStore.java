package tessera.core.spi;

import java.util.Map;

/** A store that input tables are given, which never write. */
public abstract class ReadOnlyFileStore implements FileStore {
  @Override
  public final void makeDirectory(String directory) {
    throw refusal(directory);
  }

  @Override
  public final Writer create(String location) {
    throw refusal(location);
  }

  @Override
  public final void move(Map<String, String> targets) {
    throw refusal(targets.keySet().toString());
  }

  @Override
  public final void delete(String location) {
    throw refusal(location);
  }

  private static UnsupportedOperationException refusal(String location) {
    return new UnsupportedOperationException(location + ": an input is only read");
  }
}
