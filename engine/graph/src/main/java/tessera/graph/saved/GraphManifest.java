package tessera.graph.saved;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.Row;
import tessera.core.input.Scan;
import tessera.core.spi.FileStore;
import tessera.formats.compression.Compression;
import tessera.internal.ByteSink;
import tessera.internal.Varints;
import tessera.protocol.encoding.Bytes;
import tessera.protocol.encoding.VersionedFile;

/**
 * What a saved graph consists of. Its file is a {@link VersionedFile} of this record in {@link
 * Codec#ofRecord}'s encoding. Any change to these records, or to the encoding of blocks or names,
 * needs a new version.
 *
 * @param idTypeCode the number whose stored byte is the place of {@link #idType} in {@code
 *     ID_TYPES}
 * @param parts in the order of their ids
 */
public record GraphManifest(long vertices, long edges, int idTypeCode, List<Part> parts) {
  private static final List<Row.Type> ID_TYPES =
      List.of(Row.Type.INT32, Row.Type.UINT32, Row.Type.INT64, Row.Type.UINT64);

  public static final String FILE = "graph.manifest";

  private static final String SIGNATURE = "Tessera graph\n";
  private static final int VERSION = 1;
  private static final Codec<GraphManifest> CODEC = Codec.ofRecord(GraphManifest.class);

  /**
   * What one partition saved.
   *
   * @param file the name of its file of rows, which exists if there are any frames
   * @param firstId its lowest vertex
   * @param idBits the bitwise or of its vertices
   * @param names what it takes to read its names; empty if the vertices have none
   */
  public record Part(String file, long firstId, long idBits, List<Frame> frames, byte[] names) {}

  /**
   * One or more zstd frames of rows or names, and the CRC32C of their stored bytes. A file is a
   * series of them.
   */
  public record Frame(int bytes, int checksum) {
    /** Compresses the content, and appends it to a file as one frame. */
    public static Frame write(ByteSink content, OutputStream file) throws IOException {
      ByteArrayOutputStream frame = new ByteArrayOutputStream();
      try (OutputStream out = Compression.ZSTD.compress(frame, Compression.Effort.FASTEST)) {
        out.write(content.array(), 0, content.length());
      }
      byte[] stored = frame.toByteArray();
      file.write(stored);
      return new Frame(stored.length, Bytes.checksum(stored, stored.length));
    }

    /** The content of this frame, which lies at an offset of a file. Throws if it is damaged. */
    public InputStream open(FileStore files, String location, long offset) throws IOException {
      try {
        byte[] stored = files.read(location, offset, bytes);
        if (stored.length < bytes || Bytes.checksum(stored, bytes) != checksum) {
          throw damaged(location, "does not match its checksum");
        }
        return Compression.ZSTD.decompress(new ByteArrayInputStream(stored));
      } catch (NoSuchFileException _) {
        // If the manifest is missing too, this machine may only lack the mount.
        String manifest = location.substring(0, location.lastIndexOf('/') + 1) + FILE;
        throw files.describe(manifest).isPresent()
            ? damaged(location, "is missing")
            : Scan.missing(location);
      }
    }
  }

  GraphManifest(long vertices, long edges, Row.Type idType, List<Part> parts) {
    this(vertices, edges, (int) Varints.unzigzag(ID_TYPES.indexOf(idType)), parts);
  }

  /** That of a whole graph, from one for each partition, in any order. */
  public static GraphManifest of(long vertices, long edges, List<GraphManifest> partitions) {
    List<Part> parts =
        partitions.stream()
            .flatMap(each -> each.parts.stream())
            .sorted(Comparator.comparing(Part::firstId, Long::compareUnsigned))
            .toList();
    return new GraphManifest(vertices, edges, partitions.getFirst().idTypeCode, parts);
  }

  /** The type of the ids, if they are numbers. */
  public Row.Type idType() {
    return ID_TYPES.get((int) Varints.zigzag(idTypeCode));
  }

  public boolean hasNames() {
    return parts.stream().anyMatch(part -> part.names.length > 0);
  }

  public byte[] encode() {
    return new VersionedFile(VERSION, CODEC.encode(this)).encode(SIGNATURE);
  }

  /** That of the saved graph in a directory, if there is one. */
  static Optional<GraphManifest> read(FileStore files, String directory) throws IOException {
    String location = directory + "/" + FILE;
    Optional<FileStore.Entry> entry = files.describe(location);
    if (entry.isEmpty()) {
      return Optional.empty();
    }
    byte[] bytes = files.read(location, 0, Math.clamp(entry.get().bytes(), 0, 1 << 28));
    VersionedFile file =
        VersionedFile.decode(SIGNATURE, bytes)
            .orElseThrow(() -> damaged(location, "does not match its checksum"));
    if (file.format() != VERSION) {
      throw new BadInputException(
          "%s: the graph was saved in format %d, and this release reads format %d; import it again"
              .formatted(directory, file.format(), VERSION));
    }
    return Optional.of(CODEC.decode(file.body()));
  }

  static BadInputException damaged(String file, String how) {
    return new BadInputException(
        "%s %s, so the saved graph is damaged or incomplete; import it again, unless it was replaced while this job ran"
            .formatted(file, how));
  }
}
