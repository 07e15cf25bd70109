package tessera.formats.records;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import tessera.core.input.Dialect;
import tessera.core.input.Dialect.Splitting;

/**
 * The fixed binding of a serving job that an earlier release began; see {@link
 * tessera.core.spi.InputRules}. It goes by a file's name and header, and doubts nothing.
 */
final class EarlierDialect {
  private static final int SAMPLE_BYTES = 1 << 15;

  private EarlierDialect() {}

  /** For the header. Where the records are split depends on that. */
  static Dialect of(TextFormat format) {
    return format.csv()
        ? Dialect.stated(Splitting.CSV, ',')
        : new Dialect(
            Splitting.BLANKS,
            format.namedTsv() ? '\t' : ' ',
            '#',
            true,
            true,
            Optional.empty(),
            Dialect.Ids.OTHER);
  }

  static Splitting splitting(
      TextFormat format, OpenSplit input, HeaderLine header, Selection selection, Content content)
      throws IOException {
    boolean tabs = header.tabSeparated() || format.namedTsv();
    if (input.rules.isFirst()) {
      // Release 0.1.0 honoured tabs among words only where there were unread columns.
      boolean unread = selection.mostFields() > selection.columns().size();
      return tabs && (content.hasPhrases() || unread) ? Splitting.TABS_IF_ENOUGH : Splitting.BLANKS;
    } else if (!tabs && content.kind() != Content.Kind.NAMES) {
      return Splitting.BLANKS;
    }
    boolean spacesToo =
        !content.hasPhrases()
            && (content.numericIds()
                || (selection.fewestFields() > 1 && !startsWithTabs(format, input)));
    return spacesToo ? Splitting.TABS_IF_ANY : Splitting.TABS;
  }

  private static boolean startsWithTabs(TextFormat format, OpenSplit input) throws IOException {
    try (InputStream text = format.compression().decompress(input.peekFrom(0))) {
      return new String(text.readNBytes(SAMPLE_BYTES), StandardCharsets.ISO_8859_1)
          .lines()
          .anyMatch(line -> !line.startsWith("#") && line.strip().contains("\t"));
    }
  }
}
