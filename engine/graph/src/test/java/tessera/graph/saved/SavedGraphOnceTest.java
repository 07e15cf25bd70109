package tessera.graph.saved;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.api.FileInput;
import tessera.api.Row;
import tessera.core.spi.FileStore;
import tessera.formats.Storage;
import tessera.graph.GraphInput;
import tessera.graph.load.GraphFiles;

class SavedGraphOnceTest {
  @Test
  void rowsAreListedFromTheManifestThatGaveTheNames(@TempDir Path graph) throws IOException {
    FileStore store = Storage.files();
    GraphFiles files =
        new GraphFiles(
            FileInput.of(graph.toString()),
            Optional.empty(),
            GraphInput.Changes.NONE,
            Storage.links(store),
            store);
    saveManifest(graph, 1);
    assertThat(files.saved().orElseThrow().manifest().vertices()).isEqualTo(1);

    saveManifest(graph, 2);

    assertThat(files.edgesAlone().saved().orElseThrow().manifest().vertices()).isEqualTo(1);
  }

  private static void saveManifest(Path graph, long vertices) throws IOException {
    GraphManifest manifest = new GraphManifest(vertices, 0, Row.Type.UINT64, List.of());
    Files.write(graph.resolve(GraphManifest.FILE), manifest.encode());
  }
}
