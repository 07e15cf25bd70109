package tessera.server.warmup;

import java.io.ByteArrayOutputStream;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import tessera.core.spi.FileStore;

/** Files on the heap, so that a process which is killed leaves none behind. */
final class MemoryFiles implements FileStore {
  private static final Node DIRECTORY = new Node(true, new byte[0], 0);

  private record Node(boolean isDirectory, byte[] content, long version) {
    Entry at(String location) {
      return new Entry(location, isDirectory, content.length, Long.toString(version));
    }
  }

  private final NavigableMap<String, Node> nodes = new TreeMap<>(Map.of("/", DIRECTORY));
  private long versions;

  @Override
  public synchronized Optional<Entry> describe(String location) {
    return Optional.ofNullable(nodes.get(location)).map(node -> node.at(location));
  }

  @Override
  public synchronized List<Entry> list(String directory) {
    return under(directory).entrySet().stream()
        .filter(each -> each.getKey().lastIndexOf('/') == directory.length())
        .map(each -> each.getValue().at(each.getKey()))
        .toList();
  }

  @Override
  public synchronized void makeDirectory(String directory) {
    for (String at = directory; !at.isEmpty(); at = at.substring(0, at.lastIndexOf('/'))) {
      nodes.putIfAbsent(at, DIRECTORY);
    }
  }

  @Override
  public Writer create(String location) {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    return new Writer() {
      @Override
      public void write(byte[] bytes, int offset, int length) {
        content.write(bytes, offset, length);
      }

      @Override
      public void commit() {
        put(location, content.toByteArray());
      }
    };
  }

  private synchronized void put(String location, byte[] content) {
    nodes.put(location, new Node(false, content, ++versions));
  }

  @Override
  public synchronized Reader open(String location) throws NoSuchFileException {
    Node node = nodes.get(location);
    if (node == null) {
      throw new NoSuchFileException(location);
    }
    return new Reader() {
      @Override
      public int read(long position, byte[] into, int offset, int length) {
        int from = (int) Math.min(position, node.content.length);
        int found = Math.min(length, node.content.length - from);
        System.arraycopy(node.content, from, into, offset, found);
        return found;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public synchronized void move(Map<String, String> targets) throws NoSuchFileException {
    for (Map.Entry<String, String> move : targets.entrySet()) {
      Node node = nodes.remove(move.getKey());
      if (node != null) {
        nodes.put(move.getValue(), node);
      } else if (!nodes.containsKey(move.getValue())) {
        throw new NoSuchFileException(move.getKey());
      }
    }
  }

  @Override
  public synchronized void delete(String location) {
    nodes.remove(location);
    under(location).clear();
  }

  private Map<String, Node> under(String directory) {
    return nodes.subMap(directory + "/", directory + (char) ('/' + 1));
  }
}
