package tessera.core.spi;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.LoggerFactory;
import tessera.api.BadInputException;
import tessera.internal.volume.Mounts;

/**
 * Files on a local disk, HDFS or S3, named by absolute path or URI with {@code /} between parts.
 * Every method may block, so only tasks call them. Safe for concurrent use.
 */
public interface FileStore {
  /** What is at the location, if anything. */
  Optional<Entry> describe(String location) throws IOException;

  /** A directory's children in name order; empty if it does not exist. */
  List<Entry> list(String directory) throws IOException;

  /**
   * Where a file, or each file directly in a directory, lies: its blocks in order, by the file's
   * location. Empty for a store whose files are equally near to every machine.
   */
  default Map<String, List<Block>> blocks(String location) throws IOException {
    return Map.of();
  }

  /**
   * Whether emptying the directory would remove any of what is read at the location: one lies in
   * the other, and not under a name that readers skip. This goes by their names, whatever their
   * slashes; a store that has several names for one place must look further.
   */
  default boolean liesIn(String location, String directory) throws IOException {
    String input = plainly(location);
    String output = plainly(directory);
    return input.startsWith(output)
        || (output.startsWith(input)
            && !output.substring(input.length() - 1).matches("(?s).*/[_.].*"));
  }

  /** Whether any of these {@link #liesIn} the directory. A glob may match very many. */
  default boolean anyLiesIn(List<String> locations, String directory) throws IOException {
    for (String location : locations) {
      if (liesIn(location, directory)) {
        return true;
      }
    }
    return false;
  }

  private static String plainly(String location) {
    return (location + "/").replaceAll("/+", "/").replaceFirst("^s3a:", "s3:");
  }

  /** The name of an existing file or directory without symbolic links, if the store has those. */
  default String resolveLinks(String location) throws IOException {
    return location;
  }

  /** The rules by which input from this store is to be listed and parsed. */
  default InputRules rules() {
    return InputRules.CURRENT;
  }

  /** The version at which a table is to be read, if this is a recorded listing that fixes one. */
  default Optional<byte[]> pinOf(String table) {
    return Optional.empty();
  }

  /**
   * How some files are to be read. A job's listing binds that once, and has it recorded with the
   * load; any other store binds it each time.
   */
  default String bindingOf(String files, Question<String, String> binder) throws IOException {
    return binder.ask(files);
  }

  /** The file systems that this machine has mounted now, at the store's absolute paths. */
  default Mounts mounts() throws IOException {
    return Mounts.NONE;
  }

  /** What tells whether a file that has another name is this one. */
  default Identity identityOf(Entry file) throws IOException {
    return Identity.of(plainly(resolveLinks(file.location())));
  }

  /**
   * Says which machines this process already talks to, so that a store with replicas prefers those.
   * Returns at once.
   */
  default void preferHosts(PeerHosts peerHosts) {}

  /**
   * Names the machines that are slow, the least slow first, in place of those named before. A store
   * that has replicas on them uses others where it can, also in transfers that are under way.
   * Returns at once.
   */
  default void avoid(List<String> hosts) {}

  /**
   * Says that a location will soon be read, so that a store with slow libraries can load them and
   * connect meanwhile. Returns at once, and reports no errors.
   */
  default void prepare(String location) {}

  /**
   * The same for one that is needed only later. It does not connect, since a call that nobody
   * awaits must not use up the one chance to give up on a silent store.
   */
  default void loadLibrariesFor(String location) {}

  /** Makes a directory and its parents, durably. It may exist already. */
  void makeDirectory(String directory) throws IOException;

  /**
   * As {@link #makePrivate}, but only logs a failure: a volume may have another owner, and some
   * file systems refuse every change of permissions.
   */
  default void tryMakePrivate(String directory) {
    try {
      makePrivate(directory);
    } catch (IOException | UnsupportedOperationException e) {
      LoggerFactory.getLogger(FileStore.class)
          .warn("other users may be able to read {}: {}", directory, e.toString());
    }
  }

  /** Lets only its owner into an existing directory, if the store has such permissions. */
  default void makePrivate(String directory) throws IOException {}

  /**
   * Creates or truncates a file. Fails if its directory is missing, where the store has
   * directories, so that a stale writer cannot bring back one that was removed.
   */
  Writer create(String location) throws IOException;

  /** As {@link #create}, for a file that will be committed soon and will probably not be read. */
  default Writer createUncached(String location) throws IOException {
    return create(location);
  }

  /**
   * As {@link #createUncached}, for data that could not be computed again. A store that makes its
   * own copies commits it only with as many as can be had, and never with just one by accident.
   */
  default Writer createIrreplaceable(String location) throws IOException {
    return createUncached(location);
  }

  /** Opens a file, or throws {@link java.nio.file.NoSuchFileException}. */
  Reader open(String location) throws IOException;

  /**
   * Opens a listed version of a file without a request, if each read from this store can fail for
   * any other version. The store begins to fetch a range that is about to be read in order.
   */
  default Optional<OpenVersion> openVersion(String location, String version, long from, long to)
      throws IOException {
    return Optional.empty();
  }

  /** A hint that {@link #openVersion} will soon be called with these arguments. */
  default void expectVersion(String location, String version, long from, long to) {}

  /**
   * Makes independent requests, side by side if this store gains by that. The answers are in the
   * order of the items.
   */
  default <T, A> List<A> askEach(List<T> items, Question<T, A> question) throws IOException {
    List<A> answers = new ArrayList<>();
    for (T item : items) {
      answers.add(question.ask(item));
    }
    return answers;
  }

  /** Opens a file and reads {@code length} bytes of it, fewer only at its end. */
  default byte[] read(String location, long position, int length) throws IOException {
    try (Reader reader = open(location)) {
      byte[] bytes = new byte[length];
      int found = reader.read(position, bytes, 0, length);
      return found == length ? bytes : Arrays.copyOf(bytes, found);
    }
  }

  /** Creates a file with this content, and commits it. */
  default void write(String location, byte[] content) throws IOException {
    try (Writer writer = create(location)) {
      writer.write(content);
      writer.commit();
    }
  }

  /**
   * Moves files, given as source to target, replacing what is there; durable on return. A source
   * that is gone while its target exists counts as moved, so that a move can be repeated.
   */
  void move(Map<String, String> targets) throws IOException;

  /**
   * Gives a file that never changes a second name, durably. A store without hard links copies it.
   */
  default void link(String existing, String location) throws IOException {
    byte[] buffer = new byte[1 << 16];
    try (Reader from = open(existing);
        Writer to = createIrreplaceable(location)) {
      int length = buffer.length;
      for (long at = 0; length == buffer.length; at += length) {
        length = from.read(at, buffer, 0, buffer.length);
        to.write(buffer, 0, length);
      }
      to.commit();
    }
  }

  /** Whether a file is known to be the one that had this version before it was moved. */
  default boolean isMovedFrom(Entry file, String version) throws IOException {
    return file.version().equals(version);
  }

  /** Removes a file, or a directory and all in it. It may be gone already. */
  void delete(String location) throws IOException;

  /** Makes a directory that {@link #discard} can use until it is deleted. */
  default void makeBin(String bin) throws IOException {
    makeDirectory(bin);
  }

  /** Tries the store out, and says why a {@link #discard} might outlast this bin, if it might. */
  default Optional<String> whyDiscardIsUnsafe(String bin) throws IOException {
    return Optional.empty();
  }

  /**
   * Takes those of a directory's named children that exist out of it. Once the bin has been deleted
   * this may fail but removes nothing more, even in a call that began before.
   */
  default void discard(String directory, List<String> names, String bin) throws IOException {
    Set<String> unwanted = new HashSet<>(names);
    Map<String, String> targets = new TreeMap<>();
    for (Entry child : list(directory)) {
      if (unwanted.contains(child.name())) {
        targets.put(child.location(), bin + "/" + child.name());
      }
    }
    move(targets);
  }

  /**
   * Once a bin is gone, removes what requests of {@link #discard} that came late have left in the
   * directory. It removes nothing else, however late it runs itself.
   *
   * @param skipped names that need no look, since they are about to be replaced
   */
  default void clearAfterDiscard(String directory, Set<String> skipped, String bin)
      throws IOException {}

  /**
   * A file or directory. The version changes when a file's content does, unless a local file keeps
   * its size and has its time set back. Whoever reads a file twice also compares checksums.
   */
  record Entry(String location, boolean directory, long bytes, String version) {
    private static final String UNREADABLE = "unreadable: ";
    private static final String BROKEN_LINK = "broken link";

    /** Something that is listed but cannot be an input, such as a pipe. */
    public static Entry unreadable(String location, boolean directory, String reason) {
      return new Entry(location, directory, 0, UNREADABLE + reason);
    }

    /** A symbolic link to nowhere. It passes for a file, so that a reader fails at it. */
    public static Entry brokenLink(String location) {
      return new Entry(location, false, 1, BROKEN_LINK);
    }

    public boolean isBrokenLink() {
      return version.equals(BROKEN_LINK);
    }

    /** Throws {@link BadInputException} if it is {@link #unreadable}. */
    public void requireReadable() {
      if (version.startsWith(UNREADABLE)) {
        throw new BadInputException(location + ": " + version.substring(UNREADABLE.length()));
      }
    }

    /** The last part of the location. */
    public String name() {
      return location.substring(location.lastIndexOf('/') + 1);
    }
  }

  /**
   * A file apart from its name. Two are one file if their keys are equal. No key spans connectors,
   * so files in different stores also count as one if their names, lengths, times and first and
   * last bytes are equal.
   *
   * @param key equal for all names that one connector has for it, by links, mounts or spelling
   * @param store the connector and its server, or the mounted device
   * @param modifiedMillis 0 if it is unknown
   */
  record Identity(String key, String store, long modifiedMillis) {
    public static Identity of(String key) {
      return new Identity(key, "", 0);
    }
  }

  /** Where a block of a file ends, and the names and addresses of the machines that hold it. */
  record Block(long end, List<String> hosts) {
    /** Stands for all the blocks of a file that its writer has not closed. Its end is unknown. */
    public static final Block UNCLOSED = new Block(Long.MAX_VALUE, List.of());

    /** Follows the blocks of a file that may be unclosed, when the store cannot tell. */
    public static final Block MAYBE_UNCLOSED = new Block(Long.MAX_VALUE - 1, List.of());
  }

  /** See {@link #openVersion}. */
  record OpenVersion(Reader reader, long bytes) {}

  /** See {@link #askEach}. It may be called on any thread. */
  interface Question<T, A> {
    A ask(T item) throws IOException;
  }

  /** A file being written. Closing it without {@link #commit} may leave any part of it behind. */
  abstract class Writer extends OutputStream {
    @Override
    public abstract void write(byte[] bytes, int offset, int length) throws IOException;

    @Override
    public final void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    /** Closes the file. On return its content and its name survive a loss of power. */
    public abstract void commit() throws IOException;
  }

  /** An open file, for one task at a time. */
  interface Reader extends Closeable {
    /** Reads {@code length} bytes, fewer only at the end of the file, and returns how many. */
    int read(long position, byte[] into, int offset, int length) throws IOException;

    /** A hint that the file's start, and then this stretch, are about to be read in order. */
    default void expect(long from, long to) {}
  }
}
