package tessera.core.input;

import java.util.List;
import java.util.Optional;
import tessera.api.FileInput;

/**
 * A part of an input that can be read alone.
 *
 * @param start where it begins: in a file, a byte offset
 * @param bytes its size as plain text, roughly: the cost of reading it
 * @param version the file's version when it was split
 * @param hosts names and addresses of the machines that hold it, if the store knows
 * @param settings how to read it. Its locations are left out, since splits are sent to workers
 * @param list a column that is a list in the input as a whole, which one file may not show; or
 *     empty
 * @param dialect how its lines are split if it is text, once that is bound
 * @param checksum the CRC-32C of the whole file, if a manifest states it
 * @param isSampled whether its reader judges the file's first links for the whole input, which the
 *     driver does only for text
 */
public record Split(
    String location,
    long start,
    long end,
    long bytes,
    String version,
    List<String> hosts,
    FileInput settings,
    Optional<TablePart> part,
    String list,
    Optional<Dialect> dialect,
    Optional<Integer> checksum,
    boolean isSampled) {
  /** With no list, and not yet bound. */
  public Split(
      String location,
      long start,
      long end,
      long bytes,
      String version,
      List<String> hosts,
      FileInput settings,
      Optional<TablePart> part) {
    this(
        location,
        start,
        end,
        bytes,
        version,
        hosts,
        settings,
        part,
        "",
        Optional.empty(),
        Optional.empty(),
        false);
  }

  /** Of a file that is no part of a table. */
  public Split(
      String location,
      long start,
      long end,
      long bytes,
      String version,
      List<String> hosts,
      FileInput settings) {
    this(location, start, end, bytes, version, hosts, settings, Optional.empty());
  }

  /** Whether the writer of its file has stated the dialect. */
  public boolean hasStatedDialect() {
    return dialect.filter(Dialect::isStated).isPresent();
  }

  public boolean isCompressed() {
    return bytes > end - start;
  }

  /** Whether it is of a local or mounted file, which an edit may leave with the same version. */
  public boolean isLocal() {
    return location.startsWith("/") || location.startsWith("file:/");
  }

  /** As it is sent to a worker. */
  Split forReader() {
    return new Split(
        location, start, end, bytes, version, List.of(), settings, part, list, dialect, checksum,
        isSampled);
  }

  /** The same, to be read as CSV when and how another input is. */
  public Split withCsvOptionsOf(FileInput other) {
    return withSettings(settings.withSyntaxOf(other));
  }

  /** The same, to be read to its end however many records are bad. */
  public Split skippingBadRecords() {
    FileInput its =
        new FileInput(
            settings.locations(),
            settings.columns(),
            settings.header(),
            settings.csv(),
            settings.backslashEscapes(),
            Long.MAX_VALUE,
            settings.syntax());
    return withSettings(its);
  }

  public Split withSettings(FileInput its) {
    return new Split(
        location, start, end, bytes, version, hosts, its, part, list, dialect, checksum, isSampled);
  }

  public Split withDialect(Dialect bound) {
    return new Split(
        location,
        start,
        end,
        bytes,
        version,
        hosts,
        settings,
        part,
        list,
        Optional.of(bound),
        checksum,
        isSampled);
  }

  public Split sampled() {
    return new Split(
        location, start, end, bytes, version, hosts, settings, part, list, dialect, checksum, true);
  }

  public Split withChecksum(Optional<Integer> stated) {
    return new Split(
        location, start, end, bytes, version, hosts, settings, part, list, dialect, stated,
        isSampled);
  }

  public Split withList(String column) {
    return new Split(
        location, start, end, bytes, version, hosts, settings, part, column, dialect, checksum,
        isSampled);
  }

  public Split withPart(Optional<TablePart> other) {
    return new Split(
        location, start, end, bytes, version, hosts, settings, other, list, dialect, checksum,
        isSampled);
  }

  /** With the default settings. */
  public Split(
      String location, long start, long end, long bytes, String version, List<String> hosts) {
    this(
        location,
        start,
        end,
        bytes,
        version,
        hosts,
        FileInput.of(location).withLocations(List.of()));
  }
}
