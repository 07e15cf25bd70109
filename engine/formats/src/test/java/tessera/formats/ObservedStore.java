package tessera.formats;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.core.spi.FileStore;

/** The real files, read-only, with a list of the calls that a NameNode would have to answer. */
class ObservedStore implements FileStore {
  final List<String> calls = new ArrayList<>();

  @Override
  public Optional<Entry> describe(String location) throws IOException {
    calls.add("describe");
    return Storage.files().describe(location);
  }

  @Override
  public List<Entry> list(String directory) throws IOException {
    calls.add("list");
    return Storage.files().list(directory);
  }

  @Override
  public Reader open(String location) throws IOException {
    calls.add("open");
    return Storage.files().open(location);
  }

  @Override
  public void makeDirectory(String directory) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Writer create(String location) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void move(Map<String, String> targets) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void delete(String location) {
    throw new UnsupportedOperationException();
  }
}
