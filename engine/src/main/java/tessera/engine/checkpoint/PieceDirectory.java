package tessera.engine.checkpoint;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Collection;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import tessera.engine.port.FileStore;
import tessera.engine.wire.JobSpec;
import tessera.engine.wire.Payload;
import tessera.engine.wire.PieceName;

/** One job's pieces, on a worker's disk or in shared storage. Methods block. */
public record PieceDirectory(FileStore files, String location) {
  /** The job's directory under its {@code --checkpoints}, if it has that. */
  public static Optional<PieceDirectory> shared(FileStore files, JobSpec spec) {
    String name = spec.name() + "-" + Long.toHexString(spec.submission());
    return spec.savesOnWorkers()
        ? Optional.empty()
        : Optional.of(new PieceDirectory(files, spec.checkpoints() + "/" + name));
  }

  String locationOf(PieceName piece) {
    return location + "/" + piece.fileName();
  }

  /** Reads up to a payload's worth of a piece; nothing if the piece is missing or too short. */
  Optional<Payload> read(PieceName piece, long offset, int length) throws IOException {
    try (FileStore.Reader reader = files.open(locationOf(piece))) {
      return read(reader, offset, length);
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  static Optional<Payload> read(FileStore.Reader reader, long offset, int length)
      throws IOException {
    Payload chunk = Payload.withRoomFor(length);
    chunk.buffer().position(length);
    return reader.read(offset, chunk.array(), 0, length) == length
        ? Optional.of(chunk)
        : Optional.empty();
  }

  /**
   * Removes the pieces of checkpoints before {@code settled} that are not to be kept. This is safe
   * however late it runs: every later manifest needs only those kept, and newer ones.
   */
  void sweep(long settled, Collection<PieceName> keep) throws IOException {
    Set<PieceName> kept = new HashSet<>(keep);
    for (FileStore.Entry entry : files.list(location)) {
      if (PieceName.parse(entry.name())
          .filter(piece -> piece.checkpoint() < settled && !kept.contains(piece))
          .isPresent()) {
        files.delete(entry.location());
      }
    }
  }
}
