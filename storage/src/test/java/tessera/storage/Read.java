package tessera.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tessera.engine.port.FileStore;
import tessera.storage.links.LinkSource;
import tessera.storage.links.LinkSource.Columns;

/** Reads a whole input, with each link as a line of text that tests can compare. */
final class Read {
  private Read() {}

  static List<String> links(Object location, long splitBytes) throws IOException {
    return lines(Storage.files(), location.toString(), splitBytes, Columns.LINKS);
  }

  static List<String> lines(FileStore files, String location, long splitBytes, Columns columns)
      throws IOException {
    LinkSource source = Storage.links(files);
    List<String> lines = new ArrayList<>();
    for (LinkSource.Split split : source.split(location, splitBytes)) {
      source.read(
          split,
          columns,
          (sources, targets, weights, count) -> {
            for (int i = 0; i < count; i++) {
              lines.add(line(columns, sources[i], targets[i], weights[i]));
            }
            // A sink is allowed to.
            Arrays.fill(weights, -7);
          });
    }
    return lines;
  }

  static String line(Columns columns, long source, long target, double weight) {
    String id = Long.toUnsignedString(source);
    return switch (columns) {
      case IDS -> id;
      case VALUES -> id + " " + weight;
      case LINKS -> id + " " + Long.toUnsignedString(target);
      case WEIGHTED_LINKS -> id + " " + Long.toUnsignedString(target) + " " + weight;
    };
  }
}
