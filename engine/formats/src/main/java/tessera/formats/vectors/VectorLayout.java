package tessera.formats.vectors;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.FileInput;
import tessera.core.input.Dialect;
import tessera.core.input.Dialect.Splitting;
import tessera.core.input.Split;
import tessera.core.spi.InputRules;
import tessera.formats.records.Content;
import tessera.formats.records.InputKind;
import tessera.formats.records.LineParser;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.RecordFiles;
import tessera.formats.records.RecordSink;
import tessera.formats.records.Schema;
import tessera.formats.records.Selection;

/**
 * How the vectors of one file of records are read. The driver binds that from the options and the
 * file's first lines, and records it in the {@link PointFile}.
 *
 * @param fields how many a line of text has
 * @param lateColumns those of JSON that only later lines may have
 */
record VectorLayout(VectorColumns columns, int fields, Lines lines, List<String> lateColumns) {
  static final Content CONTENT = Content.of(Content.Kind.VECTORS, 2);

  private static final int SAMPLED_LINES = 64;

  /** Which lines of text are vectors. */
  enum Lines {
    /** All but comments. */
    USUAL,
    /** Also those that start as a comment does, since their first field is any word. */
    WORDS,
    /** As word2vec writes them: all after the first, which has their number and length. */
    WORD2VEC
  }

  /** The same, with the file's columns and their types. */
  record Described(Schema schema, VectorLayout layout) {}

  /**
   * As it is stored with each piece of a file.
   *
   * @param runs the first and the last of each run of adjacent elements, of which there may be
   *     thousands
   */
  record Recorded(
      Optional<Integer> id,
      VectorColumns.Shape shape,
      List<Integer> runs,
      int fields,
      Lines lines,
      List<String> lateColumns) {
    VectorLayout layout() {
      List<Integer> elements = new ArrayList<>();
      for (int at = 0; at < runs.size(); at += 2) {
        IntStream.rangeClosed(runs.get(at), runs.get(at + 1)).forEach(elements::add);
      }
      OptionalInt ids = id.map(OptionalInt::of).orElse(OptionalInt.empty());
      return new VectorLayout(new VectorColumns(ids, shape, elements), fields, lines, lateColumns);
    }
  }

  Recorded recorded() {
    List<Integer> runs = new ArrayList<>();
    for (int column : columns.elements()) {
      if (!runs.isEmpty() && runs.getLast() == column - 1) {
        runs.removeLast();
      } else {
        runs.add(column);
      }
      runs.add(column);
    }
    Optional<Integer> id = columns.id().stream().boxed().findFirst();
    return new Recorded(id, columns.shape(), runs, fields, lines, lateColumns);
  }

  /**
   * Of a file that the driver has described. Formats 9 and 10 recorded no layout, so there it is
   * found again. Empty if the file has no records.
   */
  static Optional<VectorLayout> of(RecordFiles files, PointFile file, FileInput input)
      throws IOException {
    if (file.encoding() == PointFile.Encoding.PARQUET) {
      VectorColumns list = VectorColumns.ofList(file.columns());
      return Optional.of(new VectorLayout(list, 0, Lines.USUAL, List.of()));
    }
    Optional<VectorLayout> layout =
        file.layout().isPresent()
            ? file.layout().map(Recorded::layout)
            : describe(files, file, input, /* textIds= */ false).map(Described::layout);
    return layout.map(
        found -> file.columns().isEmpty() ? found : found.withElements(file.columns()));
  }

  private VectorLayout withElements(List<Integer> elements) {
    var reordered = new VectorColumns(columns.id(), columns.shape(), elements);
    return new VectorLayout(reordered, fields, lines, lateColumns);
  }

  /** Looks at the start of a file. Empty if it has no records. */
  static Optional<Described> describe(
      RecordFiles files, PointFile file, FileInput input, boolean textIds) throws IOException {
    Split split = file.wholeIn(input);
    InputRules rules = files.files().rules();
    Probe probe = new Probe(Lines.USUAL, List.of()).look(files, split);
    boolean inDoubt = !rules.isEarlier() && split.dialect().isEmpty();
    Optional<Integer> dimensions = inDoubt ? probe.word2vecDimensions() : Optional.empty();
    if (dimensions.isPresent()) {
      Probe words = new Probe(Lines.WORD2VEC, List.of()).look(files, asWord2vec(split));
      probe = words.width == dimensions.get() + 1 ? words : probe;
    }
    List<String> late = rules.isEarlier() ? List.of() : probe.sparseColumns();
    if (!late.isEmpty()) {
      probe = new Probe(Lines.USUAL, late).look(files, split);
    }
    Schema schema = probe.schema;
    if (schema == null || (!schema.isTyped() && probe.lines.isEmpty())) {
      return Optional.empty();
    }
    List<String> first = schema.isTyped() ? List.of() : probe.lines.getFirst();
    boolean word2vec = probe.kind == Lines.WORD2VEC;
    List<String> requested =
        word2vec && input.columns().isEmpty()
            ? List.of("0", "1.." + (probe.width - 1))
            : input.columns();
    VectorColumns columns = VectorColumns.choose(schema, requested, first, rules);
    if (!rules.isEarlier() && !schema.hasNames() && !word2vec) {
      VectorDoubts doubts = new VectorDoubts(schema.location(), probe.lines);
      if (inDoubt && input.header() == FileInput.Header.ABSENT) {
        doubts.refuseNumberedHeader(columns, probe.isDelimited);
      }
      if (inDoubt && input.syntax().separator().isEmpty()) {
        doubts.refuseNumberInIds(columns);
      }
      if (requested.isEmpty()) {
        doubts.refuseFirstColumn(columns);
      }
    }
    boolean words =
        inDoubt
            && !word2vec
            && input.syntax().comment().isEmpty()
            && columns.id().orElse(-1) == 0
            && !schema.isTyped()
            && (textIds
                || !probe.lines.stream().map(List::getFirst).allMatch(VectorColumns::isNumber));
    Lines lines = words ? Lines.WORDS : probe.kind;
    return Optional.of(new Described(schema, new VectorLayout(columns, probe.width, lines, late)));
  }

  /** Empty unless the file is text with fields between separators. */
  Optional<Dialect> dialectOf(RecordFiles files, Split whole) throws IOException {
    return files.dialectOf(applyTo(whole), new Probe(lines, lateColumns));
  }

  /** How a file of records would be read. */
  static InputKind kindOf(RecordFiles files, Split split) throws IOException {
    return files.kindOf(split, new Probe(Lines.USUAL, List.of()));
  }

  /** A split of the file, as it is to be read. */
  Split applyTo(Split split) {
    return lines == Lines.WORD2VEC ? asWord2vec(split) : split;
  }

  /** Any bytes but blanks are a word there, and its first line names no columns. */
  private static Split asWord2vec(Split split) {
    FileInput given = split.settings();
    FileInput plain =
        new FileInput(
            given.locations(),
            given.columns(),
            FileInput.Header.NONE,
            given.csv(),
            given.backslashEscapes(),
            given.maxBadRecords(),
            given.syntax());
    return split.withSettings(plain).withDialect(Dialect.stated(Splitting.BLANKS, ' '));
  }

  /** The parser of the lines that may be vectors. */
  static LineParser parserOf(Lines lines, LineParser general) {
    if (lines != Lines.WORD2VEC) {
      return general;
    }
    return (text, start, limit, base) -> {
      int first = start;
      // No second line begins within the length of a byte-order mark.
      if (base + start <= 3) {
        while (text[first++] != '\n') {}
      }
      general.parse(text, first, limit, base);
    };
  }

  /** Whether a line that starts with the comment sign is a word and its vector. */
  boolean isVector(String line) {
    if (lines != Lines.WORDS) {
      return false;
    }
    List<String> parts = List.of(line.strip().split(line.contains("\t") ? "\t" : "[ ,;|]+", -1));
    return parts.size() == fields
        && columns.elements().stream().map(parts::get).allMatch(VectorColumns::isNumber);
  }

  /** Keeps a file's schema, and the first lines of text. */
  private static final class Probe implements RecordSink {
    final Lines kind;
    final List<String> lateColumns;
    @Nullable Schema schema;
    int width = 1;
    List<List<String>> lines = List.of();
    boolean isDelimited = true;

    Probe(Lines kind, List<String> lateColumns) {
      this.kind = kind;
      this.lateColumns = lateColumns;
    }

    /** The first look tells how many fields a line has, and the second what they hold. */
    Probe look(RecordFiles files, Split file) throws IOException {
      Split unchecked = file.withChecksum(Optional.empty());
      files.sample(List.of(unchecked), this);
      if (schema != null && !schema.isTyped() && width > 1) {
        files.sample(List.of(unchecked), this);
      }
      return this;
    }

    /**
     * If the first line, whether or not it is called a header, is two whole numbers: the second.
     */
    Optional<Integer> word2vecDimensions() {
      if (schema == null || schema.format() != Schema.Format.TEXT) {
        return Optional.empty();
      }
      List<String> first =
          schema.hasNames()
              ? schema.fields().stream().map(Schema.Field::name).toList()
              : lines.stream().findFirst().orElse(List.of());
      return String.join(" ", first).matches("[0-9]+ [0-9]{1,7}")
          ? Optional.of(Integer.valueOf(first.getLast())).filter(dimensions -> dimensions > 1)
          : Optional.empty();
    }

    /** Spark leaves these out of the JSON of a dense vector, which has only a type and values. */
    List<String> sparseColumns() {
      Schema found = schema;
      if (found == null || found.format() != Schema.Format.JSON) {
        return List.of();
      }
      return found.nested().stream()
          .map(Schema.Field::name)
          .filter(name -> name.endsWith(".values"))
          .map(name -> name.substring(0, name.lastIndexOf('.')))
          .filter(struct -> found.find(struct + ".type").isPresent())
          .flatMap(struct -> Stream.of(struct + ".indices", struct + ".size"))
          .filter(name -> found.find(name).isEmpty())
          .toList();
    }

    @Override
    public Content content() {
      return CONTENT;
    }

    @Override
    public List<String> optionalColumns(Schema.Format format) {
      return lateColumns;
    }

    @Override
    public Selection select(Schema found) {
      schema = found;
      if (found.isTyped()) {
        throw new EndOfSample();
      }
      return new Selection(
          IntStream.range(0, width).boxed().toList(), 0, 1, Integer.MAX_VALUE, "a vector");
    }

    @Override
    public LineParser inFrontOf(
        LineParser general, Splitting splitting, int comment, int headerBytes) {
      isDelimited = splitting != Splitting.BLANKS;
      return parserOf(kind, general);
    }

    @Override
    public void accept(RecordBatch batch) {
      lines =
          IntStream.range(0, Math.min(batch.count(), SAMPLED_LINES))
              .mapToObj(record -> fieldsOf(batch, record))
              .toList();
      width = batch.fieldsOfFirst();
      throw new EndOfSample();
    }

    private List<String> fieldsOf(RecordBatch batch, int record) {
      return IntStream.range(0, width)
          .mapToObj(column -> RecordVectors.textOf(batch, column, record))
          .toList();
    }
  }
}
