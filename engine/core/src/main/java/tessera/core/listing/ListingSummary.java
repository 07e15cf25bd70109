package tessera.core.listing;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import tessera.api.Codec;
import tessera.api.Partitioner;
import tessera.core.spi.FileStore;
import tessera.protocol.Volumes;

/**
 * What is kept of a listing when its job has ended: enough to tell whether the input has changed.
 * It leaves out the input that the job's output may replace.
 */
public record ListingSummary(List<Hashed> sources) {
  /** A hash of the names, sizes and versions of a source's files. */
  public record Hashed(Lister.Source source, long hash) {
    static Hashed of(Lister.Source source, List<FileStore.Entry> files) {
      long hash = 0;
      for (FileStore.Entry file : files) {
        hash = Partitioner.mix(hash + Codec.STRING.hash(file.location() + '\n' + file.version()));
        hash += file.bytes();
      }
      return new Hashed(source, hash);
    }
  }

  /**
   * On a task: lists the input again, and returns the first location that has other files now.
   *
   * @param ofJob the identities that the job was admitted with. This throws if one is missing
   */
  public Optional<String> firstChanged(FileStore store, Volumes ofJob) throws IOException {
    Lister lister = new Lister(store, /* ownStaging= */ "");
    for (Hashed then : sources) {
      InputVolumes.requireMounted(ofJob, then.source.location(), store.mounts());
      if (!Hashed.of(then.source, lister.filesOf(then.source)).equals(then)) {
        return Optional.of(then.source.location());
      }
    }
    return Optional.empty();
  }
}
