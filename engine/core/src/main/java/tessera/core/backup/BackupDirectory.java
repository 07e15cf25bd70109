package tessera.core.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.api.BadInputException;
import tessera.core.metadata.Term;
import tessera.core.spi.FileStore;
import tessera.core.store.DatasetDirectory;
import tessera.core.store.Manifest;
import tessera.core.upgrade.Format8;
import tessera.protocol.Volumes;
import tessera.protocol.Wire;
import tessera.protocol.WireException;
import tessera.protocol.encoding.VersionedFile;

/**
 * A backup in a file store. Methods block, and throw {@link BadInputException} if it is unusable.
 *
 * <pre>
 * data-ID/FILE   segments end to end; ID is random, so two commands never share a directory
 * _MANIFEST      written last: a signature, the format number, ID, the {@link BackupContents}, a CRC-32C
 * </pre>
 */
public record BackupDirectory(FileStore files, String location) {
  private static final String MANIFEST = "_MANIFEST";
  private static final String STARTED = "/_STARTED";
  private static final String SIGNATURE = "Tessera backup\n";

  /** Room for the longest history, the largest jar and the list of segments. */
  public static final int MAX_MANIFEST_BYTES = 1 << 30;

  /** A backup, and the id that names its data directory. */
  public record Stored(long id, BackupContents backup) {}

  public String dataLocation(long id) {
    return location + "/data-" + Long.toHexString(id);
  }

  /**
   * Makes the data directory. A command makes its own before it looks for others, so of two that
   * start together at most one goes on. It may be repeated.
   */
  void claim(long id) throws IOException {
    Volumes.NONE.requireMounted(location, files.mounts());
    if (files.describe(location).filter(entry -> !entry.directory()).isPresent()
        || holdsMoreThanDataOf(id)) {
      throw occupied();
    }
    files.makeDirectory(dataLocation(id));
    files.tryMakePrivate(location);
    files.tryMakePrivate(dataLocation(id));
    // An object store shows a directory only once it has a file.
    files.write(dataLocation(id) + STARTED, new byte[0]);
    if (holdsMoreThanDataOf(id)) {
      discard(id);
      throw occupied();
    }
  }

  /**
   * Strays are found first: a backup that is being completed has its manifest before it looks like
   * one.
   */
  private boolean holdsMoreThanDataOf(long id) throws IOException {
    List<String> strays = strays(id);
    return othersThan(id).stream()
        .anyMatch(other -> !other.directory() || !strays.contains(locationOf(other)));
  }

  private List<FileStore.Entry> othersThan(long id) throws IOException {
    return files.list(location).stream()
        .filter(other -> !locationOf(other).equals(dataLocation(id)))
        .toList();
  }

  private String locationOf(FileStore.Entry entry) {
    return location + "/" + entry.name();
  }

  /**
   * The data directories without their marker. On an object store, the last uploads for a command
   * that was killed bring its directory back after it has been deleted.
   */
  private List<String> strays(long id) throws IOException {
    List<String> strays = new ArrayList<>();
    for (FileStore.Entry other : othersThan(id)) {
      // An object lists as an empty directory does.
      if (other.directory()
          && other.name().matches("data-[0-9a-f]{1,16}")
          && files.list(locationOf(other)).stream().allMatch(DatasetDirectory::isCheckpointFile)) {
        strays.add(locationOf(other));
      }
    }
    return strays;
  }

  /** Removes what an unfinished backup has written. */
  void discard(long id) throws IOException {
    files.delete(dataLocation(id) + "/" + MANIFEST);
    files.delete(dataLocation(id) + STARTED);
    new DatasetDirectory(files, dataLocation(id)).remove();
  }

  private BadInputException occupied() {
    return new BadInputException(
        location + " is not empty, and a backup replaces nothing; choose a new directory");
  }

  /**
   * Completes the backup. It may be repeated. The command may pause at any step, while its
   * directory is deleted and gets a later backup. So strays are found, and the manifest is staged,
   * before the claim is checked; a late move then has no source.
   */
  void commit(Stored stored) throws IOException {
    String data = dataLocation(stored.id);
    if (files.describe(data + STARTED).isPresent()) {
      checkSizes(stored);
      List<String> strays = strays(stored.id);
      var named = stored.backup.manifest().files().stream().map(Manifest.SavedFile::name).toList();
      new DatasetDirectory(files, data).sweep(Long.MAX_VALUE, named);
      VersionedFile manifest = new VersionedFile(Term.FORMAT, Wire.encode(Stored.class, stored));
      try (FileStore.Writer staged = files.createIrreplaceable(data + "/" + MANIFEST)) {
        staged.write(manifest.encode(SIGNATURE));
        staged.commit();
      }
      if (files.describe(data + STARTED).isPresent()) {
        for (String stray : strays) {
          new DatasetDirectory(files, stray).remove();
        }
        files.move(Map.of(data + "/" + MANIFEST, location + "/" + MANIFEST));
      }
    }
    if (files.describe(data + STARTED).isPresent()) {
      files.delete(data + STARTED);
    } else if (files.describe(location + "/" + MANIFEST).isEmpty() || open().id != stored.id) {
      discard(stored.id);
      throw new BadInputException(location + " was deleted while the backup ran; make it again");
    }
  }

  /** Reads the manifest, and checks that every data file is there and has the right size. */
  public Stored open() throws IOException {
    VersionedFile manifest =
        VersionedFile.decode(SIGNATURE, readManifest())
            .orElseThrow(() -> damaged(MANIFEST + " fails its checksum"));
    if (!Term.canRead(manifest.format())) {
      throw new BadInputException(
          "the backup in %s is %s; restore it with the build that made it"
              .formatted(location, Term.whyNotReading(manifest.format())));
    }
    try {
      Stored stored = Wire.decode(Stored.class, manifest.body());
      checkSizes(stored);
      return manifest.format() > Format8.NUMBER
          ? stored
          : new Stored(stored.id, stored.backup.converted());
    } catch (WireException e) {
      throw damaged(MANIFEST + " cannot be decoded: " + e.getMessage());
    }
  }

  /** As {@link #open}, and also reads all the data and compares it with its checksums. */
  public Stored verify() throws IOException {
    Stored stored = open();
    var segments = stored.backup.manifest().segmentsByFile();
    byte[] buffer = new byte[1 << 20];
    for (Manifest.SavedFile file : stored.backup.manifest().files()) {
      String path = dataLocation(stored.id) + "/" + file.name().fileName();
      try (FileStore.Reader reader = files.open(path)) {
        for (Manifest.Segment segment : segments.getOrDefault(file.name(), List.of())) {
          if (!segment.isIntactIn(reader, buffer)) {
            throw damaged(path + " fails its checksum");
          }
        }
      }
    }
    return stored;
  }

  private byte[] readManifest() throws IOException {
    Optional<FileStore.Entry> entry = files.describe(location + "/" + MANIFEST);
    if (entry.isEmpty()) {
      boolean begun = files.list(location).stream().anyMatch(at -> at.name().startsWith("data-"));
      throw new BadInputException(
          begun
              ? "the backup in %s is incomplete: it has no %s, which is written last"
                  .formatted(location, MANIFEST)
              : "there is no backup in " + location);
    }
    if (entry.get().directory() || entry.get().bytes() > MAX_MANIFEST_BYTES) {
      throw damaged(MANIFEST + " is not a manifest");
    }
    return files.read(entry.get().location(), 0, (int) entry.get().bytes());
  }

  private void checkSizes(Stored stored) throws IOException {
    Map<String, Long> sizes = new HashMap<>();
    files.list(dataLocation(stored.id)).forEach(entry -> sizes.put(entry.name(), entry.bytes()));
    for (Manifest.SavedFile file : stored.backup.manifest().files()) {
      String path = dataLocation(stored.id) + "/" + file.name().fileName();
      Long size = sizes.get(file.name().fileName());
      if (size == null) {
        throw damaged(path + " is missing");
      } else if (size != file.bytes()) {
        throw damaged("%s has %d bytes instead of %d".formatted(path, size, file.bytes()));
      }
    }
  }

  private BadInputException damaged(String how) {
    return new BadInputException("the backup in " + location + " is damaged: " + how);
  }
}
