package tessera.formats.edges;

import static tessera.api.FileInput.Header.ABSENT;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.core.job.Glob;
import tessera.core.spi.FileStore;
import tessera.core.spi.FileStore.Entry;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.generate.Recipes;
import tessera.formats.records.Content;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.RecordFiles;
import tessera.formats.records.RecordSink;
import tessera.formats.records.Schema;
import tessera.formats.records.Selection;

/**
 * Recognises and reads graphs in the layout of Common Crawl's web graphs: edges between numbers,
 * and a list of vertices whose lines are {@code number name}, perhaps with more fields after those.
 */
public record NamedVertexFiles(FileStore files) {
  private static final Pattern EDGES = Pattern.compile("(.*-)?edges(\\.txt(\\.[a-z0-9]+)?)?");
  private static final Pattern VERTICES = Pattern.compile("(.*-)?vertices(\\.txt(\\.[a-z0-9]+)?)?");
  private static final Pattern CHECKSUM_OR_SIGNATURE =
      Pattern.compile(".*\\.((md5|sha\\d*|b2)(sum)?|crc(32c?)?|cksum|asc|sig)");
  private static final long SAMPLE_BYTES = 1 << 20;

  /**
   * The two parts of such a graph.
   *
   * @param vertices to be read as {@link Columns#IDS}, or by {@link #readNames}
   */
  public record Layout(FileInput edges, FileInput vertices) {}

  /** A name may have spaces in it if a tab sets it off. */
  private interface NamesSink extends RecordSink {
    @Override
    default Content content() {
      return Content.of(Content.Kind.NAMES, 1);
    }
  }

  /** Takes a vertex's name, which is valid only during the call. */
  public interface Sink {
    void accept(long vertex, byte[] text, int start, int end);
  }

  /**
   * The layout, if the list of vertices has names, or the input is a directory with both parts. A
   * list whose column of ids was chosen is a plain list, whatever its other columns hold.
   */
  public Optional<Layout> detect(FileInput input, Optional<FileInput> vertices) throws IOException {
    if (vertices.isPresent()) {
      return vertices.get().columns().isEmpty() || files.rules().isFirst()
          ? ifNamed(input, vertices.get().name())
          : Optional.empty();
    }
    String location = input.locations().getFirst();
    if (input.locations().size() > 1
        || Recipes.isRecipe(location)
        || files.describe(location).filter(Entry::directory).isEmpty()) {
      return Optional.empty();
    }
    List<Entry> children = files.list(location);
    List<String> edgeParts = matching(children, EDGES);
    List<String> vertexParts = matching(children, VERTICES);
    if (edgeParts.isEmpty() || vertexParts.isEmpty()) {
      return Optional.empty();
    }
    new RecordFiles(files).refuseIfUncommitted(location, children);
    Optional<Layout> layout = Optional.empty();
    // A stray file that sorts first must not make the true list pass for edges.
    int candidates = files.rules().isFirst() ? 1 : vertexParts.size();
    for (int i = 0; i < candidates && layout.isEmpty(); i++) {
      layout = ifNamed(input.withLocations(edgeParts), vertexParts.get(i));
    }
    if (layout.isPresent() && edgeParts.size() + vertexParts.size() > 2) {
      throw new BadInputException(
          location + ": holds several graphs; choose one with --input EDGES --vertices VERTICES");
    } else if (layout.isEmpty()
        && !files.rules().isEarlier()
        && mostLinesHaveNames(vertexParts.getFirst(), /* numeric= */ true)) {
      throw new BadInputException(
          vertexParts.getFirst()
              + ": its names are numbers, so its lines would pass for edges; give --input EDGES --vertices VERTICES --vertices-column 0");
    }
    return layout;
  }

  /** Hands over the names in a split of {@link Layout#vertices}, and returns its checksum. */
  public int readNames(Split split, Sink sink) throws IOException {
    LineFields fields = new LineFields(Columns.LINKS, new SeenIds());
    RecordSink parser =
        new NamesSink() {
          @Override
          public Selection select(Schema schema) {
            return new Selection(List.of(0, 1), 2, 2, Integer.MAX_VALUE, "\"number name\"");
          }

          @Override
          public void accept(RecordBatch batch) {
            RecordBatch.Column ids = batch.column(0);
            RecordBatch.Column names = batch.column(1);
            for (int i = 0; i < batch.count(); i++) {
              long id = fields.idIn(batch.bytes(), ids.starts[i], ids.ends[i]);
              boolean tooLong = names.ends[i] - names.starts[i] > TextEdges.LONGEST_ID_BYTES;
              if (fields.fault() != LineFields.Fault.NONE || names.missing[i] || tooLong) {
                batch.reject(i, 0, "a number and a name of at most 16 KiB");
              } else {
                sink.accept(id, batch.bytes(), names.starts[i], names.ends[i]);
              }
            }
          }
        };
    return new RecordFiles(files).read(split, parser).checksum();
  }

  private List<String> matching(List<Entry> children, Pattern name) {
    return children.stream()
        .filter(child -> name.matcher(child.name()).matches())
        .filter(child -> files.rules().isFirst() || isData(child.name()))
        .map(Entry::location)
        .toList();
  }

  private static boolean isData(String name) {
    return !Glob.isHidden(name) && !CHECKSUM_OR_SIGNATURE.matcher(name).matches();
  }

  private Optional<Layout> ifNamed(FileInput edges, String vertices) throws IOException {
    List<String> location = List.of(vertices);

    FileInput ids =
        new FileInput(location, List.of("0"), ABSENT, false, false, edges.maxBadRecords());
    boolean named =
        !Recipes.isRecipe(vertices) && mostLinesHaveNames(vertices, /* numeric= */ false);
    return named ? Optional.of(new Layout(edges, ids)) : Optional.empty();
  }

  /** Judges by the first lines. A file of edges, given by mistake, has numbers in both fields. */
  private boolean mostLinesHaveNames(String list, boolean numeric) throws IOException {
    FileInput vertices =
        new FileInput(List.of(list), List.of(), ABSENT, false, false, Long.MAX_VALUE);
    LineFields fields = new LineFields(Columns.LINKS, new SeenIds());
    int[] lead = {0};
    RecordSink sample =
        new NamesSink() {
          @Override
          public Selection select(Schema schema) {
            if (schema.format() != Schema.Format.TEXT) {
              throw new EndOfSample();
            }
            return new Selection(List.of(0, 1), 2, 1, Integer.MAX_VALUE, "");
          }

          @Override
          public void accept(RecordBatch batch) {
            for (int i = 0; i < batch.count(); i++) {
              boolean named =
                  isNumber(batch, 0, i)
                      && !batch.column(1).missing[i]
                      && isNumber(batch, 1, i) == numeric;
              // A plain list may have a comment after each id.
              lead[0] += named && batch.bytes()[batch.column(1).starts[i]] != '#' ? 1 : -1;
            }
            throw new EndOfSample();
          }

          private boolean isNumber(RecordBatch batch, int column, int record) {
            RecordBatch.Column field = batch.column(column);
            fields.numberIn(batch.bytes(), field.starts[record], field.ends[record]);
            return fields.fault() == LineFields.Fault.NONE;
          }
        };
    RecordFiles records = new RecordFiles(files);
    records.sample(records.split(vertices, SAMPLE_BYTES), sample);
    return lead[0] > 0;
  }
}
