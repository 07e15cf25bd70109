package tessera.graph.saved;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tessera.api.Row;
import tessera.graph.rows.RowBatch;
import tessera.graph.rows.RowCursor;

/** Writes a saved graph's rows and manifest without a job. */
public final class SavedGraphs {
  private final Path directory;
  private final List<GraphManifest.Part> parts = new ArrayList<>();

  public SavedGraphs(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
  }

  /** See {@link GraphManifest.Part#names}. */
  public void addPart(RowBatch rows, byte[] names) throws IOException {
    String file = "rows-" + parts.size();
    RowCursor once =
        new RowCursor() {
          private int calls;

          @Override
          public boolean next() {
            return calls++ == 0 && rows.rows > 0;
          }

          @Override
          public RowBatch batch() {
            return rows;
          }
        };
    try (OutputStream out = Files.newOutputStream(directory.resolve(file))) {
      parts.add(
          new GraphManifest.Part(
              file, 0, 0, new FrameWriter(new PageWriter(out), false).write(once), names));
    }
  }

  public void finish() throws IOException {
    Files.write(
        directory.resolve(GraphManifest.FILE),
        new GraphManifest(0, 0, Row.Type.UINT64, parts).encode());
    Files.createFile(directory.resolve("_SUCCESS"));
  }
}
