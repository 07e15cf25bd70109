package tessera.core.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.spi.FileStore;
import tessera.core.store.Manifest.Segment;
import tessera.protocol.EpochMessage.ExpectedFile;
import tessera.protocol.Message;
import tessera.protocol.Payload;
import tessera.protocol.SavedFileName;
import tessera.protocol.Volumes;

/** One look at saved files in shared storage, which the leader or a worker can take. */
public sealed interface Inspection {
  /** How many files it looks for. */
  int size();

  /** On a task. Returns the files that are gone or damaged, and throws if the store fails. */
  List<SavedFileName> findBad(DatasetDirectory directory) throws IOException;

  /** Looks for the files that a checkpoint builds on. */
  record Listing(List<ExpectedFile> expected) implements Inspection {
    @Override
    public int size() {
      return expected.size();
    }

    @Override
    public List<SavedFileName> findBad(DatasetDirectory directory) throws IOException {
      return directory.missingOrShort(expected);
    }
  }

  /** Deletes the fork's files that are not kept, and looks for the others. */
  record Sweep(Message.Retention retention, int fork) implements Inspection {
    private static final Logger LOG = LoggerFactory.getLogger(Sweep.class);

    @Override
    public int size() {
      return retention.keep().size();
    }

    @Override
    public List<SavedFileName> findBad(DatasetDirectory directory) throws IOException {
      try {
        return directory.sweep(
            file -> file.fork() == fork && file.checkpoint() < retention.deletableBefore(),
            retention.keep());
      } catch (IOException | UncheckedIOException e) {
        // A file that cannot be deleted must not hide one that is missing.
        LOG.warn("cannot sweep {}: {}", directory.location(), e.toString());
        return directory.missing(retention.keep());
      }
    }
  }

  /**
   * A {@link Sweep} and a {@link Listing} of a {@link StoreCopy}'s directory, which it makes if
   * need be.
   *
   * @param volumes those on the way to the store. A leader that lacked the mount may have left the
   *     directory's parent on this machine's own disk
   */
  record Upkeep(Message.Retention retention, int fork, List<ExpectedFile> expected, Volumes volumes)
      implements Inspection {
    @Override
    public int size() {
      return retention.keep().size();
    }

    @Override
    public List<SavedFileName> findBad(DatasetDirectory directory) throws IOException {
      FileStore files = directory.files();
      String location = directory.location();
      if (files.describe(location).isEmpty()) {
        String parent = StoreLayout.parentOf(location);
        if (new DatasetDirectory(files, parent).mayLackItsMount()
            || PathCheck.lacksMount(files, volumes, StoreLayout.storeOf(location))) {
          throw new IOException(
              "cannot see " + parent + "; mount it on every worker, or make it again");
        }
        files.makeDirectory(location);
        files.tryMakePrivate(location);
      }
      return Stream.concat(
              new Sweep(retention, fork).findBad(directory).stream(),
              directory.missingOrShort(expected).stream())
          .distinct()
          .toList();
    }
  }

  /**
   * Looks for the directory that a file is to be written in.
   *
   * @param makerVolumes a machine that lacks their mount of the directory's parent does not miss it
   */
  record Presence(SavedFileName file, Volumes makerVolumes) implements Inspection {
    @Override
    public int size() {
      return 1;
    }

    @Override
    public List<SavedFileName> findBad(DatasetDirectory directory) throws IOException {
      String parent = StoreLayout.parentOf(directory.location());
      // An object store has no directories, but says whether this machine may use it.
      return directory.files().describe(directory.location()).isEmpty()
              && directory.mayLackItsMount()
              && !PathCheck.lacksMount(directory.files(), makerVolumes, parent)
          ? List.of(file)
          : List.of();
    }
  }

  /** Removes the directory of a job that has stopped for good. */
  record Removal(int fork) implements Inspection {
    @Override
    public int size() {
      return 0;
    }

    @Override
    public List<SavedFileName> findBad(DatasetDirectory directory) throws IOException {
      directory.removeFor(fork);
      return List.of();
    }
  }

  /**
   * Compares one file with its checksums.
   *
   * @param needsProof whether a file that cannot be read is a failure of the store, as on HDFS
   *     without its DataNodes. Otherwise it is bad, which suits a caller that can write it again
   */
  record Scrub(SavedFileName file, List<Segment> segments, boolean needsProof)
      implements Inspection {
    private static final Logger LOG = LoggerFactory.getLogger(Scrub.class);

    @Override
    public int size() {
      return 1;
    }

    @Override
    public List<SavedFileName> findBad(DatasetDirectory directory) throws IOException {
      try (FileStore.Reader reader = directory.open(file)) {
        byte[] buffer = new byte[Payload.CAPACITY];
        for (Segment segment : segments) {
          if (!segment.isIntactIn(reader, buffer)) {
            LOG.warn("{} fails its checksum", directory.locationOf(file));
            return List.of(file);
          }
        }
        return List.of();
      } catch (IOException | UncheckedIOException e) {
        if (directory.files().describe(directory.locationOf(file)).isPresent()) {
          if (needsProof) {
            throw e;
          }
          LOG.warn("cannot read {}: {}", directory.locationOf(file), e.toString());
        }
        return List.of(file);
      }
    }
  }
}
