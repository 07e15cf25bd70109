package tessera.core.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.core.input.Dialect;
import tessera.core.input.Dialect.Splitting;
import tessera.core.spi.FileStore;

/**
 * The content of {@code _SUCCESS}: the manifest of an output, by which later jobs read it. None of
 * these names has a character that JSON must escape.
 *
 * @param bytes the length of each file
 * @param checksums the CRC-32C of each file in hexadecimal, or {@link #UNKNOWN}
 * @param dialects of each file: {@code text}, {@code text-with-blanks}, {@code tsv} or {@link
 *     #UNKNOWN}
 */
public record Marker(
    String job,
    long claim,
    List<String> files,
    List<Long> bytes,
    List<String> checksums,
    List<String> dialects) {
  public static final String NAME = "_SUCCESS";

  static final String UNKNOWN = "-";

  static final String TEXT_WITH_BLANKS = "text-with-blanks";

  private static final String START = "{\"job\":\"";

  /** Earlier releases left out the dialects, and before that the checksums, lengths and files. */
  private static final Pattern JSON =
      Pattern.compile(
          "\\{\"job\":\"([^\"]*)\",\"claim\":\"([0-9a-f]{1,16})\"(?:,\"files\":\\[([^]]*)])?"
              + "(?:,\"bytes\":\\[([0-9,]*)])?(?:,\"crc32c\":\\[([-0-9a-f\",]*)])?"
              + "(?:,\"dialects\":\\[([^]]*)])?}\n");

  /** What a job calls its parts of text. No file that its program names has such a name. */
  private static final Pattern TEXT_PART =
      Pattern.compile("(?:\\w+-)?part-\\d{5,}(?:-\\d+)?(\\.tsv)?(?:\\.gz|\\.zst)?");

  private static final Map<String, Dialect> DIALECTS =
      Map.of(
          "text",
          Dialect.stated(Splitting.TABS_IF_ANY, ' '),
          TEXT_WITH_BLANKS,
          Dialect.stated(Splitting.AMBIGUOUS, ' '),
          "tsv",
          Dialect.stated(Splitting.TABS, '\t'));

  /** What is recorded about one file. */
  public record Part(
      String name, Optional<Long> bytes, Optional<Integer> checksum, Optional<Dialect> dialect) {
    /** What is wrong with the file, given its length if it is there. */
    public Optional<String> damage(Optional<Long> found) {
      if (found.isEmpty()) {
        return Optional.of(name + " has been removed");
      }
      return bytes
          .filter(written -> !written.equals(found.get()))
          .map(
              written ->
                  "%s has %d bytes, but was written with %d".formatted(name, found.get(), written));
    }
  }

  /** Of a file that a job has written, and so has named after its format. */
  static String dialectOf(String file) {
    Matcher part = TEXT_PART.matcher(file);
    return !part.matches() ? UNKNOWN : part.group(1) == null ? "text" : "tsv";
  }

  /**
   * What a job's listing keeps of a file of this name, so that a recovery need not find it again.
   * Empty if it is too short to be ours.
   */
  public static Optional<byte[]> pin(FileStore files, FileStore.Entry file) throws IOException {
    if (file.directory() || file.bytes() < START.length()) {
      return Optional.empty();
    }
    Optional<String> text;
    try {
      text = OutputFiles.read(files, file.location());
    } catch (AccessDeniedException _) {
      // Ours may be read by whoever may read the parts.
      text = Optional.empty();
    }
    return Optional.of(text.filter(all -> all.startsWith(START)).orElse(UNKNOWN).getBytes(UTF_8));
  }

  /**
   * The marker of an input's directory; empty if another program wrote it. Throws {@link
   * BadInputException} if it is ours and damaged.
   */
  public static Optional<Marker> read(FileStore files, FileStore.Entry file) throws IOException {
    Optional<byte[]> pinned = files.pinOf(file.location());
    return (pinned.isPresent() ? pinned : pin(files, file))
        .map(bytes -> new String(bytes, UTF_8).stripTrailing() + "\n")
        .filter(text -> text.startsWith(START))
        .map(text -> parse(text).orElseThrow(() -> damaged(file)));
  }

  private static BadInputException damaged(FileStore.Entry file) {
    return new BadInputException(
        file.location() + ": damaged file; remove it to read the files beside it unchecked");
  }

  /** Empty if another program wrote it. */
  static Optional<Marker> parse(String text) {
    Matcher json = JSON.matcher(text);
    if (!json.matches()) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          new Marker(
              json.group(1),
              Long.parseUnsignedLong(json.group(2), 16),
              elements(json, 3).toList(),
              elements(json, 4).map(Long::valueOf).toList(),
              elements(json, 5).toList(),
              elements(json, 6).toList()));
    } catch (NumberFormatException _) {
      return Optional.empty();
    }
  }

  private static Stream<String> elements(Matcher json, int group) {
    return Stream.ofNullable(json.group(group))
        .flatMap(list -> Arrays.stream(list.split("[\",]+")))
        .filter(element -> !element.isEmpty());
  }

  /** The files that it lists, by name. */
  public Map<String, Part> parts() {
    Map<String, Part> parts = new LinkedHashMap<>();
    for (int i = 0; i < files.size(); i++) {
      String name = files.get(i);
      parts.put(
          name,
          new Part(
              name,
              at(bytes, i),
              at(checksums, i)
                  .filter(hex -> hex.matches("[0-9a-f]{8}"))
                  .map(hex -> Integer.parseUnsignedInt(hex, 16)),
              Optional.ofNullable(DIALECTS.get(at(dialects, i).orElseGet(() -> dialectOf(name))))));
    }
    return parts;
  }

  /** A file beside a marker that lists none, as the first builds wrote it. */
  public static Part unlisted(String name) {
    return new Part(
        name,
        Optional.empty(),
        Optional.empty(),
        Optional.ofNullable(DIALECTS.get(dialectOf(name))));
  }

  private static <T> Optional<T> at(List<T> list, int index) {
    return index < list.size() ? Optional.of(list.get(index)) : Optional.empty();
  }

  Map<String, Long> lengths() {
    Map<String, Long> lengths = new TreeMap<>();
    parts().forEach((name, part) -> part.bytes.ifPresent(length -> lengths.put(name, length)));
    return lengths;
  }

  /** Says which file is missing from these entries, or has another length. */
  Optional<String> firstDamage(List<FileStore.Entry> present) {
    Map<String, Long> lengths = OutputFiles.lengthsOf(present);
    return parts().values().stream()
        .flatMap(part -> part.damage(Optional.ofNullable(lengths.get(part.name))).stream())
        .findFirst();
  }

  byte[] encode() {
    String listedDialects = dialects.isEmpty() ? "" : ",\"dialects\":[" + quoted(dialects) + "]";
    return "{\"job\":\"%s\",\"claim\":\"%x\",\"files\":[%s],\"bytes\":%s,\"crc32c\":[%s]%s}\n"
        .formatted(
            job,
            claim,
            quoted(files),
            bytes.toString().replace(" ", ""),
            quoted(checksums),
            listedDialects)
        .getBytes(UTF_8);
  }

  private static String quoted(List<String> texts) {
    return texts.stream().map(text -> '"' + text + '"').collect(Collectors.joining(","));
  }
}
