package tessera.core.metadata;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.metadata.CopyPart.Name;
import tessera.core.spi.Environment;
import tessera.core.spi.FileStore;
import tessera.core.task.Scope;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.encoding.Bytes;

/**
 * A worker's side of {@link WitnessedStore}: the copy of the metadata store on its disk. A copy is
 * deleted only once a later one is whole. Runs on the event loop, with one task at a time.
 */
public final class WitnessFiles {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessFiles.class);

  private record Kept(Name name, int checksum) {}

  private final FileStore files;
  private final String directory;
  private final Scope scope;
  private boolean busy;

  /** The last part that this process wrote. Only the task uses it. */
  private Optional<Kept> last = Optional.empty();

  private long lastWholeCopy;

  public WitnessFiles(Environment environment, String stateDirectory) {
    files = environment.files();
    directory = stateDirectory + "/metadata-copy";
    scope =
        new Scope(
            environment.scheduler(), failure -> LOG.warn("{}: {}", directory, failure.message()));
  }

  public void answer(Request.OfWitness request, Consumer<Reply> leader) {
    if (busy) {
      leader.accept(new Reply.Busy());
      return;
    }
    busy = true;
    scope.start(
        "metadata-copy",
        () -> {
          Reply reply = attempt(request);
          scope.post(
              () -> {
                busy = false;
                leader.accept(reply);
              });
        });
  }

  private Reply attempt(Request.OfWitness request) {
    try {
      return switch (request) {
        case Request.KeepCopyPart(String name, byte[] part) ->
            keep(Name.parse(name).orElseThrow(), part);
        case Request.ReadCopyPart(String name) -> read(Name.parse(name).orElseThrow());
        case Request.ListCopyParts _ -> {
          Map<String, byte[]> names = new TreeMap<>();
          list().forEach(name -> names.put(name.toString(), new byte[0]));
          yield new Reply.Files(names);
        }
      };
    } catch (IOException | RuntimeException e) {
      return Reply.error(directory + ": " + e);
    }
  }

  private Reply keep(Name name, byte[] part) throws IOException {
    // The part ends in a checksum of the rest.
    Kept kept = new Kept(name, Bytes.getInt(part, part.length - Integer.BYTES));
    if (last.equals(Optional.of(kept))) {
      return new Reply.Accepted();
    }
    if (name.index() == 0) {
      if (list().stream().anyMatch(other -> other.copy() >= name.copy())) {
        return Reply.error("it has a later copy");
      }
      files.makeDirectory(directory);
    } else if (last.filter(before -> before.name.copy() == name.copy())
        .filter(before -> before.name.index() == name.index() - 1)
        .isEmpty()) {
      return Reply.error("it has restarted, or has begun a later copy");
    }
    files.write(directory + "/" + name, part);
    last = Optional.of(kept);
    if (name.revision() > 0 && lastWholeCopy != name.copy()) {
      lastWholeCopy = name.copy();
      scope.start("metadata-copy", () -> deleteCopiesBefore(name.copy()));
    }
    return new Reply.Accepted();
  }

  private void deleteCopiesBefore(long copy) throws IOException {
    for (Name name : list()) {
      if (name.copy() < copy) {
        files.delete(directory + "/" + name);
      }
    }
  }

  private Reply read(Name name) throws IOException {
    try {
      byte[] part = files.read(directory + "/" + name, 0, 2 * CopyWriter.PART_BYTES);
      return new Reply.Files(Map.of(name.toString(), part));
    } catch (NoSuchFileException _) {
      return new Reply.Files(Map.of());
    }
  }

  private List<Name> list() throws IOException {
    return files.list(directory).stream()
        .flatMap(file -> Name.parse(file.name()).stream())
        .toList();
  }
}
