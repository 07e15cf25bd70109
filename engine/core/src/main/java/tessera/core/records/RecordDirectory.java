package tessera.core.records;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tessera.core.metadata.Ancestry;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Term;
import tessera.core.spi.FileStore;
import tessera.core.store.PathCheck;
import tessera.internal.volume.Volume;
import tessera.protocol.Message.MetadataVersion;
import tessera.protocol.Volumes;
import tessera.protocol.Wire;
import tessera.protocol.encoding.Bytes;
import tessera.protocol.encoding.VersionedFile;

/**
 * One cluster's records in a store. Methods block. Numbers have a fixed width, so names sort by
 * age, and no name is written twice.
 *
 * <pre>
 * records/NAME/owners/GENERATION-CLAIM-CLUSTER                  empty; the last is the {@link Owner}
 * records/NAME/owners/GENERATION-CLAIM-CLUSTER.left             empty; that one has gone elsewhere
 * records/NAME/GENERATION-CLAIM-TERM-AUTHOR/LOG/INDEX-REVISION  a snapshot at index 0, then changes
 * records/NAME/GENERATION-CLAIM-TERM-AUTHOR/jars/DIGEST
 * </pre>
 *
 * <p>The fence needs only listings that show every finished write. A leader writes, and then looks
 * for the owner. Whoever takes the records over becomes their owner, and then reads. So either the
 * write is read, or its leader learns that it must not confirm it. No owner's file is ever deleted.
 */
public record RecordDirectory(FileStore files, String store, String name) {
  private static final String ROOT = "/records";
  private static final String SIGNATURE = "tessera records\n";
  private static final String LEFT = ".left";

  /** Is in the name of records that have been {@linkplain #setAside set aside}. */
  static final String ASIDE = ".set-aside-";

  private static final String NUMBER = "[0-9a-f]{16}";

  /** A leader deletes a log once it has begun the next, perhaps while it is being read. */
  private static final int READ_ATTEMPTS = 20;

  /**
   * The one set of controllers that may add to the records.
   *
   * @param generation rises whenever the records are taken over
   * @param claim tells apart, and orders, those that begin the same generation at once
   */
  public record Owner(long generation, long claim, String cluster) {
    boolean isBefore(Owner other) {
      return fileName().compareTo(other.fileName()) < 0;
    }

    private String fileName() {
      return prefix(generation, claim) + "-" + cluster;
    }
  }

  /** The latest file, the {@link Owner} that wrote it, and the version that it is named after. */
  record Head(FileStore.Entry file, long generation, long claim, MetadataVersion version) {
    boolean isBefore(Owner owner) {
      return prefix(generation, claim).compareTo(prefix(owner.generation, owner.claim)) < 0;
    }

    boolean isAfter(Owner owner) {
      return prefix(generation, claim).compareTo(prefix(owner.generation, owner.claim)) > 0;
    }
  }

  /** What one file holds. */
  record Part(Map<String, byte[]> puts, List<String> deletes) {}

  /** Those of all the clusters that share a store. */
  static List<RecordDirectory> allIn(FileStore files, String store) throws IOException {
    return files.list(store + ROOT).stream()
        .filter(FileStore.Entry::directory)
        .map(each -> new RecordDirectory(files, store, each.name()))
        .toList();
  }

  /**
   * Leaves a sign by which controllers that have no records can tell the store from a bare mount
   * point.
   */
  public static void mark(FileStore files, String store) throws IOException {
    files.makeDirectory(store + ROOT);
  }

  /**
   * For controllers without records: throws if the store may be a bare mount point, in which theirs
   * would only seem to be absent. One that is on a network file system is none, but it may be
   * another than was marked.
   */
  void requireStore(boolean wasMarked) throws IOException {
    if (!store.startsWith("/") || files.describe(store + ROOT).isPresent()) {
      return;
    }
    Map<String, Volume> above = Volumes.above(List.of(store), files.mounts()).byDirectory();
    boolean isShared =
        above.keySet().stream()
            .max(String::compareTo)
            .map(above::get)
            .filter(Volume::shared)
            .isPresent();
    if (wasMarked || !isShared) {
      throw new IOException(
          "it finds no records directory in %s; mount it, or if it is a new store, run \"mkdir -p %1$s%s\""
              .formatted(store, ROOT));
    }
  }

  /**
   * For controllers whose records were here: throws unless they still are, or this is the very
   * directory that had them. Another file system at the same path would hide a later owner.
   *
   * @param earlier what was on the way to the store while it had the records
   * @param wasMarked whether a command has {@linkplain #mark marked} the store
   */
  void requireSameStore(Volumes earlier, boolean wasMarked) throws IOException {
    if (!store.startsWith("/") || files.describe(location()).isPresent()) {
      return;
    }
    Volumes now = Volumes.at(List.of(store), files.mounts());
    Volume found = now.byDirectory().get(store);
    boolean isSame = found != null && found.equals(earlier.byDirectory().get(store));
    // An upgrade may have put them under a bare mount point. They move once the store is mounted.
    boolean wasMountedLate = !wasMarked && PathCheck.lacksMount(earlier, now, store);
    if (!isSame && !wasMountedLate) {
      throw new IOException(
          "it finds none of them in %s; mount it, or if the store is lost for good, run \"mkdir -p %s\""
              .formatted(store, location()));
    }
  }

  public String location() {
    return store + ROOT + "/" + name;
  }

  Optional<Owner> owner() throws IOException {
    return lastOwner("");
  }

  private Optional<Owner> lastOwner(String suffix) throws IOException {
    return list(location() + "/owners", NUMBER + "-" + NUMBER + "-\\w+" + Pattern.quote(suffix))
        .reversed()
        .stream()
        .findFirst()
        .map(file -> new Owner(number(file, 0), number(file, 1), file.name().split("[-.]", -1)[2]));
  }

  /** The owner that has gone on elsewhere, unless a later one has written here since. */
  Optional<Owner> left() throws IOException {
    Optional<Owner> left = lastOwner(LEFT);
    return left.isEmpty() || head().filter(it -> it.isAfter(left.get())).isPresent()
        ? Optional.empty()
        : left;
  }

  /** Says that what this owner and earlier ones wrote here may not be the latest. */
  void markLeft(Owner owner) throws IOException {
    files.write(markOf(owner), new byte[0]);
  }

  String markOf(Owner left) {
    return location() + "/owners/" + left.fileName() + LEFT;
  }

  /** Fences every earlier owner out. Of two that do this at once, one is fenced out too. */
  Owner takeOver(long claim, String cluster) throws IOException {
    return setOwner(ownerAfter(owner(), head(), claim, cluster));
  }

  /** The head counts too, since the store may have lost the owners' files. */
  static Owner ownerAfter(Optional<Owner> last, Optional<Head> head, long claim, String cluster) {
    long generation =
        Math.max(last.map(Owner::generation).orElse(0L), head.map(Head::generation).orElse(0L));
    return new Owner(generation + 1, claim, cluster);
  }

  Owner setOwner(Owner owner) throws IOException {
    files.makeDirectory(location() + "/owners");
    files.tryMakePrivate(location());
    files.write(location() + "/owners/" + owner.fileName(), new byte[0]);
    return owner;
  }

  /** Where one leader writes. */
  String directoryOf(Owner owner, MetadataVersion version) {
    return "%s/%s-%s-%s"
        .formatted(
            location(),
            prefix(owner.generation, owner.claim),
            hex(version.term()),
            hex(version.author()));
  }

  static String logIn(String directory, long number) {
    return directory + "/" + hex(number);
  }

  static String jarIn(String directory, String digest) {
    return directory + "/jars/" + digest;
  }

  Optional<Head> head() throws IOException {
    for (FileStore.Entry term : terms().reversed()) {
      for (FileStore.Entry log : list(term.location(), NUMBER).reversed()) {
        List<FileStore.Entry> parts = partsOf(log.location());
        if (!parts.isEmpty()) {
          long revision = number(parts.getLast(), 1);
          var version = new MetadataVersion(number(term, 2), revision, number(term, 3));
          return Optional.of(new Head(parts.getLast(), number(term, 0), number(term, 1), version));
        }
      }
    }
    return Optional.empty();
  }

  /** Returns the file's size. It gets its name once it is whole, so a short one is damaged. */
  int write(String log, long index, long revision, Part part) throws IOException {
    byte[] content =
        new VersionedFile(Term.FORMAT, Wire.encode(Part.class, part)).encode(SIGNATURE);
    String location = log + "/" + hex(index) + "-" + hex(revision);
    if (location.matches("s3a?://.*")) {
      // There an object appears whole, and a move would be a copy.
      writeFile(location, content);
    } else {
      writeFile(log + "/unfinished", content);
      files.move(Map.of(log + "/unfinished", location));
    }
    return content.length;
  }

  void writeFile(String location, byte[] content) throws IOException {
    try (FileStore.Writer writer = files.createIrreplaceable(location)) {
      writer.write(content);
      writer.commit();
    }
  }

  /** The latest records, unless no snapshot was ever finished. Throws if they are damaged. */
  public Optional<Map<String, byte[]>> read() throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        List<FileStore.Entry> logs = logs();
        Optional<Map<String, byte[]>> found = readLatest(logs);
        if (logs().containsAll(logs) || logs().isEmpty()) {
          return found;
        }
        throw new NoSuchFileException(location(), null, "the records keep changing");
      } catch (NoSuchFileException e) {
        if (attempt == READ_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  private List<FileStore.Entry> logs() throws IOException {
    List<FileStore.Entry> logs = new ArrayList<>();
    for (FileStore.Entry term : terms()) {
      // A directory's size and version change with what is in it.
      list(term.location(), NUMBER)
          .forEach(log -> logs.add(new FileStore.Entry(log.location(), true, 0, "")));
    }
    return logs;
  }

  private Optional<Map<String, byte[]>> readLatest(List<FileStore.Entry> logs) throws IOException {
    for (FileStore.Entry log : logs.reversed()) {
      List<FileStore.Entry> names = partsOf(log.location());
      for (int i = 0; i < names.size(); i++) {
        if (number(names.get(i), 0) != i) {
          throw new NoSuchFileException(
              log.location(), null, "file number " + i + " of the records is missing");
        }
      }
      if (!names.isEmpty()) {
        Map<String, byte[]> entries = new TreeMap<>();
        for (Part part : files.askEach(names, this::readPart)) {
          part.deletes.forEach(entries::remove);
          entries.putAll(part.puts);
        }
        return Optional.of(entries);
      }
    }
    return Optional.empty();
  }

  Part readPart(FileStore.Entry file) throws IOException {
    String damaged =
        " is damaged; put it back, or delete it and the later files beside it to give up what they recorded";
    VersionedFile content =
        VersionedFile.decode(SIGNATURE, readFile(file))
            .orElseThrow(() -> new IOException(file.location() + damaged));
    if (!Term.canRead(content.format())) {
      throw new IOException(file.location() + " is " + Term.whyNotReading(content.format()));
    }
    return Wire.decode(Part.class, content.body());
  }

  private byte[] readFile(FileStore.Entry file) throws IOException {
    return files.read(file.location(), 0, Math.toIntExact(file.bytes()));
  }

  /** An intact copy of a jar that any leader has left. */
  Optional<byte[]> readJar(String digest) throws IOException {
    for (FileStore.Entry term : terms().reversed()) {
      Optional<FileStore.Entry> file = files.describe(jarIn(term.location(), digest));
      if (file.isPresent()) {
        byte[] jar = readFile(file.get());
        if (Bytes.sha256(jar).equals(digest)) {
          return Optional.of(jar);
        }
      }
    }
    return Optional.empty();
  }

  /** Deletes what a log's snapshot has made needless. That is safe however late it runs. */
  void deleteBefore(String directory, long log) throws IOException {
    String own = directory.substring(directory.lastIndexOf('/') + 1);
    for (FileStore.Entry term : terms()) {
      if (term.name().compareTo(own) < 0) {
        files.delete(term.location());
      } else if (term.name().equals(own)) {
        for (FileStore.Entry earlier : list(term.location(), NUMBER)) {
          if (number(earlier, 0) < log) {
            files.delete(earlier.location());
          }
        }
      }
    }
  }

  /** Deletes what this owner and earlier ones wrote. */
  void deleteLogsOf(Owner owner) throws IOException {
    for (FileStore.Entry term : terms()) {
      String writer = prefix(number(term, 0), number(term, 1));
      if (writer.compareTo(prefix(owner.generation, owner.claim)) <= 0) {
        files.delete(term.location());
      }
    }
  }

  /**
   * Copies records that are about to be replaced to where a new cluster can be told to find them.
   */
  void setAside(Map<String, byte[]> entries) throws IOException {
    Owner writer = Place.in(entries).orElseThrow().owner();
    MetadataVersion version = Ancestry.of(entries).version().orElseThrow();
    var aside = new RecordDirectory(files, store, name + ASIDE + hex(version.author()));
    String directory = aside.directoryOf(aside.setOwner(writer), version);
    files.makeDirectory(directory + "/jars");
    for (String digest : jarsIn(entries)) {
      for (byte[] jar : readJar(digest).stream().toList()) {
        writeFile(jarIn(directory, digest), jar);
      }
    }
    files.makeDirectory(logIn(directory, version.revision()));
    write(
        logIn(directory, version.revision()), 0, version.revision(), new Part(entries, List.of()));
  }

  /** The digests of the jars that records need. */
  static Set<String> jarsIn(Map<String, byte[]> entries) {
    return JobMetadata.unfinishedIn(entries).stream()
        .flatMap(job -> job.jarDigest().stream())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private List<FileStore.Entry> terms() throws IOException {
    return list(location(), String.join("-", NUMBER, NUMBER, NUMBER, NUMBER));
  }

  List<FileStore.Entry> partsOf(String log) throws IOException {
    return list(log, NUMBER + "-" + NUMBER);
  }

  private List<FileStore.Entry> list(String directory, String pattern) throws IOException {
    return files.list(directory).stream().filter(each -> each.name().matches(pattern)).toList();
  }

  private static long number(FileStore.Entry entry, int field) {
    return HexFormat.fromHexDigitsToLong(entry.name().split("-", -1)[field]);
  }

  private static String prefix(long generation, long claim) {
    return hex(generation) + "-" + hex(claim);
  }

  private static String hex(long number) {
    return HexFormat.of().toHexDigits(number);
  }
}
