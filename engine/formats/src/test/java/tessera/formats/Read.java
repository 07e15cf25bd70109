package tessera.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.CRC32;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.core.job.Arguments;
import tessera.core.spi.FileStore;
import tessera.core.spi.InputRules;
import tessera.formats.edges.EdgeOptions;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.edges.EdgeSurvey;
import tessera.formats.edges.LinkRules;
import tessera.formats.edges.ReadSummary;
import tessera.formats.records.RecordFiles;

/** Reads a whole input, with each edge as a line of text that tests can compare. */
final class Read {
  record Result(List<String> lines, ReadSummary summary) {}

  private Read() {}

  /** An input as a command line would give it. */
  static FileInput input(Object location, String... options) {
    List<String> words = new ArrayList<>(List.of("--input", location.toString()));
    words.addAll(List.of(options));
    return FileInput.from(new Arguments(words, "/"));
  }

  static List<String> links(Object location, long splitBytes) throws IOException {
    return lines(Storage.files(), location.toString(), splitBytes, Columns.LINKS);
  }

  static List<String> lines(FileStore files, String location, long splitBytes, Columns columns)
      throws IOException {
    return numbers(files, FileInput.of(location), splitBytes, columns).lines;
  }

  static Result numbers(FileStore files, FileInput input, long splitBytes, Columns columns)
      throws IOException {
    EdgeReader source = Storage.links(files);
    List<String> lines = new ArrayList<>();
    ReadSummary summary = ReadSummary.EMPTY;
    for (Split split : source.bind(input, source.split(input, splitBytes), columns, false)) {
      EdgeReader.Sink sink =
          (sources, targets, weights, count) -> {
            for (int i = 0; i < count; i++) {
              lines.add(line(columns, sources[i], targets[i], weights[i]));
            }
            // A sink is allowed to.
            Arrays.fill(weights, -7);
          };
      summary = summary.with(source.read(split, columns, sink));
    }
    return new Result(lines, summary);
  }

  /** Weighted edges as {@code source|target|weight}, a character for each byte. */
  static Result texts(FileStore files, FileInput input, long splitBytes) throws IOException {
    EdgeReader source = Storage.links(files);
    List<String> lines = new ArrayList<>();
    ReadSummary summary = ReadSummary.EMPTY;
    for (Split split :
        source.bind(input, source.split(input, splitBytes), Columns.WEIGHTED_LINKS, true)) {
      EdgeReader.TextSink sink =
          edges -> {
            for (int i = 0; i < edges.count(); i++) {
              String from = text(edges.bytes(), edges.sourceStarts[i], edges.sourceEnds[i]);
              String to = text(edges.bytes(), edges.targetStarts[i], edges.targetEnds[i]);
              lines.add(from + "|" + to + "|" + edges.weights[i]);
            }
          };
      summary = summary.with(source.readText(split, Columns.WEIGHTED_LINKS, sink));
    }
    return new Result(lines, summary);
  }

  /**
   * The graph of text ids that these options give: its pages, and its links as {@code
   * source>target}.
   */
  static Set<String> graph(Object location, String... options) throws IOException {
    LinkRules rules = LinkRules.from(new Arguments(List.of(options), "/"));
    EdgeOptions how = EdgeOptions.NONE.withLinks(rules);
    EdgeReader reader = Storage.links(Storage.files(), how);
    FileInput input = input(location, options);
    List<Split> splits = reader.bind(input, reader.split(input, 1 << 13), Columns.LINKS, true);
    new EdgeSurvey(new RecordFiles(Storage.files()), how, Columns.LINKS, true).run(splits, _ -> {});
    Set<String> graph = new TreeSet<>();
    for (Split split : splits) {
      var _ =
          reader.readText(
              split,
              Columns.LINKS,
              edges -> {
                for (int i = 0; i < edges.count(); i++) {
                  String from =
                      new String(
                          edges.bytes(),
                          edges.sourceStarts[i],
                          edges.sourceEnds[i] - edges.sourceStarts[i],
                          UTF_8);
                  graph.add(from);
                  if (edges.hasTarget(i)) {
                    String to =
                        new String(
                            edges.bytes(),
                            edges.targetStarts[i],
                            edges.targetEnds[i] - edges.targetStarts[i],
                            UTF_8);
                    graph.addAll(List.of(to, from + ">" + to));
                  }
                }
              });
    }
    return graph;
  }

  /** Writes the file that Hadoop's local file system keeps beside this one. */
  static void addHadoopsChecksums(Path file, int pieceBytes) throws IOException {
    byte[] content = Files.readAllBytes(file);
    ByteBuffer sums = ByteBuffer.allocate(8 + 4 * Math.ceilDiv(content.length, pieceBytes));
    sums.put(new byte[] {'c', 'r', 'c', 0}).putInt(pieceBytes);
    for (int start = 0; start < content.length; start += pieceBytes) {
      CRC32 sum = new CRC32();
      sum.update(content, start, Math.min(pieceBytes, content.length - start));
      sums.putInt((int) sum.getValue());
    }
    Files.write(file.resolveSibling("." + file.getFileName() + ".crc"), sums.array());
  }

  private static String text(byte[] bytes, int start, int end) {
    return new String(bytes, start, end - start, ISO_8859_1);
  }

  static String line(Columns columns, long source, long target, double weight) {
    String id = Long.toUnsignedString(source);
    return switch (columns) {
      case VERTICES, IDS -> id;
      case VALUES, WEIGHTED_IDS -> id + " " + weight;
      case LINKS -> id + " " + Long.toUnsignedString(target);
      case WEIGHTED_LINKS -> id + " " + Long.toUnsignedString(target) + " " + weight;
    };
  }

  /** The store as a job sees it that reads its input by these rules. */
  public static FileStore withRules(FileStore store, InputRules rules) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          try {
            return method.getName().equals("rules") ? rules : method.invoke(store, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    Class<?>[] types = {FileStore.class};
    return (FileStore) Proxy.newProxyInstance(FileStore.class.getClassLoader(), types, handler);
  }
}
