package tessera.core.store;

import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import tessera.core.spi.FileStore;
import tessera.protocol.EpochMessage.ExpectedFile;
import tessera.protocol.JobSpec;
import tessera.protocol.Payload;
import tessera.protocol.SavedFileName;

/** One job's checkpoint files, on a worker's disk or in shared storage. Methods block. */
public record DatasetDirectory(FileStore files, String location) {
  /** The job's directory under its {@code --checkpoints}, if it has that. */
  public static Optional<DatasetDirectory> shared(FileStore files, JobSpec spec) {
    return sharedLocation(spec).map(location -> new DatasetDirectory(files, location));
  }

  /** Where that directory is. */
  public static Optional<String> sharedLocation(JobSpec spec) {
    return spec.savesOnWorkers()
        ? Optional.empty()
        : Optional.of(spec.checkpoints() + "/" + nameOf(spec));
  }

  static String nameOf(JobSpec spec) {
    return spec.name() + "-" + Long.toHexString(spec.submission() ^ spec.cluster());
  }

  public String locationOf(SavedFileName file) {
    return location + "/" + file.fileName();
  }

  public FileStore.Reader open(SavedFileName file) throws IOException {
    return files.open(locationOf(file));
  }

  /** Reads at most one payload of a file. Empty if the file is too short. */
  static Optional<Payload> read(FileStore.Reader reader, long offset, int length)
      throws IOException {
    Payload chunk = Payload.withRoomFor(length);
    chunk.buffer().position(length);
    return reader.read(offset, chunk.array(), 0, length) == length
        ? Optional.of(chunk)
        : Optional.empty();
  }

  /**
   * Deletes the files of checkpoints before {@code deletableBefore}, except those in {@code keep}.
   * This is safe however late it runs, because later manifests refer only to kept files and newer
   * ones.
   *
   * @return the files to keep that are not there
   */
  public List<SavedFileName> sweep(long deletableBefore, Collection<SavedFileName> keep)
      throws IOException {
    return sweep(file -> file.checkpoint() < deletableBefore, keep);
  }

  List<SavedFileName> sweep(Predicate<SavedFileName> deletable, Collection<SavedFileName> keep)
      throws IOException {
    Set<SavedFileName> unseen = new LinkedHashSet<>(keep);
    for (FileStore.Entry entry : files.list(location)) {
      Optional<SavedFileName> file =
          SavedFileName.parse(entry.name())
              .filter(name -> !entry.directory() && name.fileName().equals(entry.name()));
      if (file.isPresent() && !unseen.remove(file.get()) && deletable.test(file.get())) {
        files.delete(entry.location());
      }
    }
    return List.copyOf(unseen);
  }

  /** Those of the files that are not there. */
  public List<SavedFileName> missing(Collection<SavedFileName> expected) throws IOException {
    return sweep(/* deletableBefore= */ 0, expected);
  }

  /** Those of the files that are not there, or have been cut short. */
  public List<SavedFileName> missingOrShort(List<ExpectedFile> expected) throws IOException {
    Map<String, Long> lengths = new HashMap<>();
    files.list(location).forEach(entry -> lengths.put(entry.name(), entry.bytes()));
    return expected.stream()
        .filter(file -> lengths.getOrDefault(file.name().fileName(), -1L) < file.bytes())
        .map(ExpectedFile::name)
        .toList();
  }

  /** As {@link #remove}, but beside another fork's checkpoint deletes only this fork's. */
  public void removeFor(int fork) throws IOException {
    var saved = new DatasetDirectory(files, StoreLayout.savedFilesIn(location));
    if (files.list(saved.location).stream()
        .flatMap(entry -> SavedFileName.parse(entry.name()).stream())
        .allMatch(file -> file.fork() == fork)) {
      remove();
    } else {
      saved.sweep(file -> file.fork() == fork, List.of());
    }
  }

  /** Deletes checkpoints and jars, and the directory too unless somebody has put more into it. */
  public void remove() throws IOException {
    if (StoreLayout.isJobDirectory(location)
        || files.list(location).stream()
            .allMatch(entry -> isCheckpointFile(entry) || isJar(entry))) {
      files.delete(location);
    } else {
      sweep(Long.MAX_VALUE, List.of());
      for (FileStore.Entry jar : jars()) {
        files.delete(jar.location());
      }
    }
  }

  /** Each attempt to admit a job has its own stamp, so a late one truncates no earlier copy. */
  public String locationOfJar(String digest, long stamp) {
    return location + "/" + digest + "-" + Long.toHexString(stamp) + ".jar";
  }

  /** The copies of the job's jar. Some may be incomplete. */
  public List<FileStore.Entry> jars() throws IOException {
    return files.list(location).stream().filter(DatasetDirectory::isJar).toList();
  }

  public static boolean isJar(FileStore.Entry entry) {
    return !entry.directory() && entry.name().matches("[0-9a-f]{64}-[0-9a-f]{1,16}\\.jar");
  }

  public static boolean isCheckpointFile(FileStore.Entry entry) {
    return !entry.directory() && SavedFileName.parse(entry.name()).isPresent();
  }

  /**
   * Throws if a file that could not be opened may only have been hidden, by a mount that is missing
   * or has just returned.
   */
  void confirmAbsent(SavedFileName file) throws IOException {
    if (mayLackItsMount() || files.describe(locationOf(file)).isPresent()) {
      throw new IOException("a worker cannot see " + location + "; mount it there, or put it back");
    }
  }

  /** An object store has no mount, and shows no directory once its last file is gone. */
  public boolean mayLackItsMount() throws IOException {
    return location.startsWith("/") && files.describe(location).isEmpty();
  }
}
