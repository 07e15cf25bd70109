package tessera.storage.links;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tessera.api.BadInputException;
import tessera.engine.port.FileStore;
import tessera.engine.port.FileStore.Block;
import tessera.engine.port.FileStore.Entry;
import tessera.storage.links.LinkSource.Split;

/** Cuts one input's files into even ranges of bytes, none of which crosses a block. */
final class Splitter {
  /** About how many bytes of text one byte of gzip or Parquet stands for. */
  private static final int EXPANSION = 3;

  private static final int DEEPEST_DIRECTORY = 16;

  private final FileStore files;
  private final long targetBytes;
  private final List<Split> splits = new ArrayList<>();

  Splitter(FileStore files, long targetBytes) {
    this.files = files;
    this.targetBytes = targetBytes;
  }

  List<Split> split(String location) throws IOException {
    Entry input =
        files
            .describe(location)
            .orElseThrow(() -> new BadInputException(location + ": no such file or directory"));
    if (input.directory()) {
      addDirectory(location, 0);
    } else {
      addFile(input, files.blocks(location));
    }
    if (splits.isEmpty()) {
      String hint = input.directory() ? " (names that start with _ or . are skipped)" : "";
      throw new BadInputException(location + ": the input is empty" + hint);
    }
    return List.copyOf(splits);
  }

  private void addDirectory(String directory, int depth) throws IOException {
    if (depth > DEEPEST_DIRECTORY) {
      throw new BadInputException(directory + ": directories nest too deeply; is there a loop?");
    }
    Map<String, List<Block>> blocks = files.blocks(directory);
    for (Entry child : files.list(directory)) {
      if (child.name().startsWith("_") || child.name().startsWith(".")) {
        continue;
      }
      if (child.directory()) {
        addDirectory(child.location(), depth + 1);
      } else {
        addFile(child, blocks);
      }
    }
  }

  private void addFile(Entry file, Map<String, List<Block>> blocksByFile) {
    List<Block> blocks = blocksByFile.getOrDefault(file.location(), List.of());
    if (file.name().endsWith(".gz")) {
      List<String> hosts = blocks.isEmpty() ? List.of() : blocks.getFirst().hosts();
      add(file, 0, file.bytes(), EXPANSION, hosts);
      return;
    }
    int expansion = file.name().endsWith(".parquet") ? EXPANSION : 1;
    long start = 0;
    for (Block block : blocks) {
      long end = Math.clamp(block.end(), start, file.bytes());
      cut(file, start, end, expansion, block.hosts());
      start = end;
    }
    cut(file, start, file.bytes(), expansion, List.of());
  }

  private void cut(Entry file, long start, long end, int expansion, List<String> hosts) {
    long pieces = Math.ceilDiv((end - start) * expansion, targetBytes);
    for (long from = start; from < end; pieces--) {
      long to = from + Math.ceilDiv(end - from, pieces);
      add(file, from, to, expansion, hosts);
      from = to;
    }
  }

  private void add(Entry file, long start, long end, int expansion, List<String> hosts) {
    if (end > start) {
      long bytes = (end - start) * expansion;
      splits.add(new Split(file.location(), start, end, bytes, file.version(), hosts));
    }
  }
}
