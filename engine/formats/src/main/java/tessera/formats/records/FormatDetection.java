package tessera.formats.records;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.core.spi.InputRules;
import tessera.formats.compression.Compression;
import tessera.formats.optional.OptionalLibraries;

/**
 * Tells a file's format from its first bytes, or from its name where they cannot tell. A text field
 * may hold any bytes, so other formats must be refused here, or they would be read as text.
 */
final class FormatDetection {
  /** Text may begin with a magic number's letters, so the control character after them counts. */
  private static final String CONTROL = "[\\x00-\\x08\\x0e-\\x1f]";

  private static final Pattern PARQUET = Pattern.compile("PAR1" + CONTROL);

  private static final Pattern ORC = Pattern.compile("ORC" + CONTROL);
  private static final Pattern NAMED_WAT = Pattern.compile("(?s).*\\.wat(\\.(gz|zst))?");
  private static final Pattern NOT_TEXT = Pattern.compile(CONTROL + "|\\xff{4}");
  private static final Pattern NAMED_VECTORS =
      Pattern.compile("(?s).*\\.([fib]vecs|(f|f16|u8|i8|i)bin)");
  private static final int TEXT_SAMPLE_BYTES = 1 << 12;

  private record Unsupported(String description, Pattern magic, Pattern name) {
    Unsupported(String description, String magic, String extensions) {
      this(
          description,
          Pattern.compile(magic.isEmpty() ? "(?!)" : magic),
          Pattern.compile(extensions.isEmpty() ? "(?!)" : "(?s).*\\.(" + extensions + ")"));
    }
  }

  private static final List<Unsupported> ALWAYS_UNSUPPORTED =
      List.of(
          new Unsupported("xz", "\\xfd7zXZ\\x00", ""),
          new Unsupported("a zip archive", "PK\\x03\\x04", ""),
          new Unsupported("a 7z archive", "7z\\xbc\\xaf\\x27\\x1c", ""),
          new Unsupported("a tar archive", "", "tar|tgz"),
          new Unsupported("LZO", "\\x89LZO\\x00", "lzo_deflate"),
          new Unsupported("lz4's legacy format", "\\x02\\x21\\x4c\\x18", ""),
          new Unsupported(
              "snappy without Hadoop's framing", "\\xff\\x06\\x00\\x00sNaPpY|\\x82SNAPPY", ""),
          new Unsupported("deflate", "", "deflate"),
          new Unsupported("Brotli", "", "(txt|tsv|csv)\\.br"),
          new Unsupported("ORC", "ORC" + CONTROL, "orc"),
          new Unsupported("Avro", "Obj\\x01", ""),
          new Unsupported("Arrow", "ARROW1\\x00", ""),
          new Unsupported("a SequenceFile", "SEQ" + CONTROL, ""),
          new Unsupported("encrypted Parquet", "PARE" + CONTROL, ""),
          new Unsupported("UTF-16 text", "\\xff\\xfe.\\x00|\\xfe\\xff\\x00", ""));

  /** The first three releases read the further ones as text. */
  private static final List<Unsupported> UNSUPPORTED =
      Stream.concat(
              ALWAYS_UNSUPPORTED.stream(),
              Stream.of(
                  new Unsupported("a tar archive", "", "tbz2?|tzst"),
                  new Unsupported("UTF-16 text", "\\xff\\xfe|\\xfe\\xff", "")))
          .toList();

  private FormatDetection() {}

  /** It tells Parquet without its libraries, which take 0.4 s to load. */
  static InputKind kindOf(OpenSplit input, RecordSink sink) throws IOException {
    String magic = magicOf(input);
    if (PARQUET.matcher(magic).lookingAt()) {
      return InputKind.PARQUET;
    }
    return of(input) instanceof TextFormat text
        ? text.kindOf(input, sink)
        : magic.startsWith("ORC") ? InputKind.ORC : InputKind.WAT;
  }

  /** Empty unless the file is text with fields between separators. */
  static Optional<TextBinding> textBinding(OpenSplit input, RecordSink sink) throws IOException {
    return !PARQUET.matcher(magicOf(input)).lookingAt() && of(input) instanceof TextFormat text
        ? text.binding(input, sink)
        : Optional.empty();
  }

  private static String magicOf(OpenSplit input) throws IOException {
    return new String(
        input.peekFrom(0).readNBytes(Compression.MAGIC_BYTES), StandardCharsets.ISO_8859_1);
  }

  static RecordFormat of(OpenSplit input) throws IOException {
    String location = input.split.location();
    byte[] head = input.bytesFrom(0).readNBytes(Compression.MAGIC_BYTES);
    String magic = new String(head, StandardCharsets.ISO_8859_1);
    if (PARQUET.matcher(magic).lookingAt()) {
      return OptionalLibraries.instance(
          RecordFormat.class, "tessera.formats.parquet.ParquetRecords");
    }
    String name = usualSpelling(location, input.rules);
    if (ORC.matcher(magic).lookingAt()
        || (magic.startsWith("ORC") && (name.endsWith(".orc") || !startsAsText(input)))) {
      return OptionalLibraries.instance(RecordFormat.class, "tessera.formats.orc.OrcRecords");
    } else if (name.endsWith(".orc")) {
      throw new BadInputException(location + ": damaged ORC file: it does not begin as one");
    } else if (NAMED_WAT.matcher(name).matches() && !input.rules.isEarlier()) {
      return OptionalLibraries.instance(RecordFormat.class, "tessera.formats.wat.WatRecords");
    }
    if (!input.rules.isFirst() && isParquetCutToItsMagic(name, magic)) {
      throw new BadInputException(location + ": damaged Parquet file: it is cut short");
    }
    if (magic.startsWith("\u0093NUMPY")
        || (!input.rules.isEarlier() && NAMED_VECTORS.matcher(name).matches())) {
      throw new BadInputException(
          location
              + ": this is an array of numbers, which is read only as vectors, as by kmeans; save edges and records as text, CSV or Parquet");
    }
    boolean namedPlain = Compression.ofName(name) == Compression.NONE;
    String innerName = namedPlain ? name : name.substring(0, name.lastIndexOf('.'));
    for (Unsupported format : unsupportedIn(input)) {
      boolean found =
          format.magic.matcher(magic).lookingAt() || format.name.matcher(innerName).matches();
      if (found) {
        throw unsupported(location, format.description);
      }
    }
    Compression compression = Compression.detect(name, head);
    if (compression != Compression.NONE && innerName.endsWith(".parquet")) {
      throw unsupported(location, "Parquet inside " + compression);
    }
    if (compression != Compression.NONE && !input.rules.isFirst()) {
      refuseBinaryContent(input, compression);
    }
    Optional<String> named = binaryFormatNamedBy(name);
    if (compression == Compression.NONE
        && named.isPresent()
        && !input.rules.isFirst()
        && !startsAsText(input)) {
      throw new BadInputException(
          "%s: damaged %s file: it does not begin as one".formatted(location, named.get()));
    }
    if (compression != Compression.NONE && namedPlain && !input.rules.isFirst()) {
      // An unknown suffix for compression may follow that of the format.
      innerName = name.replaceFirst("(?<=\\.[ct]sv)\\.(?![ct]sv$)[^./]+$", "");
    }
    boolean csv = input.split.settings().csv() || innerName.endsWith(".csv");
    boolean byteOrderMark = TextWindow.startsWithByteOrderMark(head);
    return new TextFormat(compression, csv, innerName.endsWith(".tsv"), byteOrderMark);
  }

  private static List<Unsupported> unsupportedIn(OpenSplit input) {
    return input.rules.isFirst() ? ALWAYS_UNSUPPORTED : UNSUPPORTED;
  }

  /** A writer that dies before its first row group leaves this. Hive's files have no suffix. */
  private static boolean isParquetCutToItsMagic(String name, String head) {
    return name.endsWith(".parquet")
        ? "PAR1".startsWith(head)
        : head.equals("PAR1") && !name.matches("(?s).*\\.(txt|csv|tsv)");
  }

  /** What is refused, or is not text, when it is plain must not pass for text when compressed. */
  private static void refuseBinaryContent(OpenSplit input, Compression compression)
      throws IOException {
    byte[] head;
    try (InputStream content = compression.decompress(input.peekFrom(0))) {
      head = content.readNBytes(Compression.MAGIC_BYTES);
    } catch (IOException e) {
      throw input.damaged(compression.toString(), e);
    }
    String location = input.split.location();
    String magic = new String(head, StandardCharsets.ISO_8859_1);
    for (Unsupported format : unsupportedIn(input)) {
      if (format.magic.matcher(magic).lookingAt()) {
        throw unsupported(location, format.description + " inside " + compression);
      }
    }
    Compression inner = Compression.detect("", head);
    if (inner != Compression.NONE || PARQUET.matcher(magic).lookingAt()) {
      throw unsupported(
          location, (inner == Compression.NONE ? "Parquet" : inner) + " inside " + compression);
    }
  }

  /**
   * What a file of this {@linkplain #usualSpelling name} should be, if that is a format whose files
   * are never empty.
   */
  static Optional<String> binaryFormatNamedBy(String name) {
    if (name.endsWith(".npy")) {
      return Optional.of("NumPy");
    }
    return name.endsWith(".parquet")
        ? Optional.of("Parquet")
        : Optional.of(Compression.ofName(name))
            .filter(format -> format != Compression.NONE)
            .map(Compression::toString);
  }

  /** A file's name in lower case, and with the usual suffix for its compression. */
  static String usualSpelling(String file, InputRules rules) {
    String name = file.toLowerCase(Locale.ROOT);
    return rules.isFirst()
        ? name
        : name.replaceFirst("\\.(gzip|bgz)$", ".gz").replaceFirst("\\.bzip2$", ".bz2");
  }

  /** A download may have been unpacked and kept its name. Damaged binary data is never text. */
  private static boolean startsAsText(OpenSplit input) throws IOException {
    byte[] head = input.peekFrom(0).readNBytes(TEXT_SAMPLE_BYTES);
    return !NOT_TEXT.matcher(new String(head, StandardCharsets.ISO_8859_1)).find();
  }

  private static BadInputException unsupported(String location, String description) {
    return new BadInputException(
        ("%s: this is %s, which Tessera cannot read. It reads Parquet, ORC, WAT, and UTF-8 text, CSV or JSON lines that"
                + " are plain, gzip, zstd, bzip2 or lz4; a glob in --input can leave other files out")
            .formatted(location, description));
  }
}
