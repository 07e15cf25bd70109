package tessera.core.jar;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.metadata.JobMetadata;
import tessera.core.spi.FileStore;
import tessera.core.store.DatasetDirectory;
import tessera.protocol.Frames;
import tessera.protocol.JarPart;
import tessera.protocol.JobSpec;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.encoding.Bytes;

/** The jars on a controller's disk, each in a file named {@code DIGEST-STAMP}. Methods block. */
public record JarDirectory(FileStore files, String stateDirectory) {
  private static final Logger LOG = LoggerFactory.getLogger(JarDirectory.class);

  /** {@link JarStore} explains the stamp. */
  record JarFile(String digest, long stamp, FileStore.Entry entry) {}

  List<JarFile> list() throws IOException {
    return files.list(location()).stream()
        .filter(entry -> !entry.directory() && entry.name().matches("[0-9a-f]{64}-[0-9a-f]{1,15}"))
        .map(
            entry -> {
              String[] fields = entry.name().split("-", 2);
              return new JarFile(fields[0], Long.parseLong(fields[1], 16), entry);
            })
        .toList();
  }

  /** A jar, if it is here. A damaged one is deleted, so that the controller downloads it again. */
  public Optional<byte[]> read(String digest) {
    try {
      Optional<byte[]> jar = read(digest, 0, Integer.MAX_VALUE).map(JarPart::bytes);
      if (jar.isEmpty() || Bytes.sha256(jar.get()).equals(digest)) {
        return jar;
      }
      LOG.warn("the jar {} in {} is damaged; check this disk", digest, location());
      for (JarFile file : filesOf(digest)) {
        delete(file);
      }
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Reply answer(Request.ReadJar read) throws IOException {
    return read(read.digest(), read.offset(), JarPart.MAX_BYTES)
        .filter(part -> part.bytes().length > 0)
        .<Reply>map(Reply.Jar::new)
        .orElse(new Reply.JarMissing(0));
  }

  private Optional<JarPart> read(String digest, int offset, int maxBytes) throws IOException {
    for (JarFile file : filesOf(digest)) {
      int size = (int) file.entry.bytes();
      int start = Math.clamp(offset, 0, size);
      try {
        byte[] bytes = files.read(file.entry.location(), start, Math.min(maxBytes, size - start));
        return Optional.of(new JarPart(digest, size, start, bytes));
      } catch (NoSuchFileException _) {
        // It has just been renamed or removed.
        return read(digest, offset, maxBytes);
      }
    }
    return Optional.empty();
  }

  private List<JarFile> filesOf(String digest) throws IOException {
    return list().stream().filter(file -> file.digest.equals(digest)).toList();
  }

  /** Writes a jar durably. Callers that may run at once name different temporary files. */
  void write(String digest, long stamp, byte[] jar, String temporaryName) throws IOException {
    files.makeDirectory(location());
    files.write(location() + "/" + temporaryName, jar);
    files.move(Map.of(location() + "/" + temporaryName, locationOf(digest, stamp)));
  }

  /** Writes an intact copy from a store. */
  public void restore(String digest, byte[] jar) throws IOException {
    write(digest, 0, jar, "restoring");
  }

  /** Copies a job's jar durably into its directory under {@code --checkpoints}, if it has both. */
  public void copyToCheckpoints(JobSpec spec, long stamp) throws IOException {
    Optional<DatasetDirectory> shared = DatasetDirectory.shared(files, spec);
    if (shared.isPresent() && spec.jarDigest().isPresent()) {
      String digest = spec.jarDigest().get();
      byte[] jar =
          read(digest).orElseThrow(() -> new NoSuchFileException(location() + "/" + digest));
      files.write(shared.get().locationOfJar(digest, stamp), jar);
    }
  }

  /** Copies a job's jar back from there, if an intact copy can be read. */
  void copyFromCheckpoints(JobSpec spec, String digest) {
    Optional<DatasetDirectory> shared = DatasetDirectory.shared(files, spec);
    try {
      for (var copy : shared.isPresent() ? shared.get().jars() : List.<FileStore.Entry>of()) {
        Optional<byte[]> jar = readCopy(copy, digest);
        if (jar.isPresent()) {
          write(digest, 0, jar.get(), "restoring-" + spec.name());
          return;
        }
      }
    } catch (IOException e) {
      LOG.warn("cannot copy the jar of {} from its checkpoints: {}", spec.name(), e.toString());
    }
  }

  /** The contents of a file under {@code --checkpoints}, if it is that jar, intact. */
  public Optional<byte[]> readCopy(FileStore.Entry copy, String digest) throws IOException {
    int size = (int) Math.min(copy.bytes(), Frames.MAX_VALUE_BYTES);
    return Optional.of(files.read(copy.location(), 0, size))
        .filter(jar -> Bytes.sha256(jar).equals(digest));
  }

  void restamp(JarFile file, long stamp) throws IOException {
    files.move(Map.of(file.entry.location(), locationOf(file.digest, stamp)));
  }

  void delete(JarFile file) throws IOException {
    files.delete(file.entry.location());
  }

  void deleteTemporary(String name) throws IOException {
    files.delete(location() + "/" + name);
  }

  private String locationOf(String digest, long stamp) {
    return location() + "/" + digest + "-" + Long.toHexString(stamp);
  }

  /**
   * Returns an entry of the metadata store with a digest in place of any jar that an earlier
   * release put into it, and writes that jar here. If that fails, the job goes on carrying its jar.
   */
  public byte[] extractJar(String key, byte[] value) {
    return JobMetadata.mapSpec(
        key,
        value,
        spec -> {
          JobSpec named = spec.withJarDigest();
          try {
            if (named.jar().length != spec.jar().length) {
              write(named.jarDigest().orElseThrow(), 0, spec.jar(), "extracting");
            }
            return named;
          } catch (IOException e) {
            LOG.warn("cannot write the jar of {} to {}: {}", spec.name(), location(), e.toString());
            return spec;
          }
        });
  }

  private String location() {
    return stateDirectory + "/jars";
  }
}
