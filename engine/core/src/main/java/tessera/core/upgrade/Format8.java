package tessera.core.upgrade;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tessera.api.Column;
import tessera.core.job.Origin;
import tessera.core.job.Outline;
import tessera.core.metadata.JobMetadata;
import tessera.core.step.InputTable.Loaded;
import tessera.protocol.TableInfo;
import tessera.protocol.Wire;

/**
 * Records of format 8 could not grow, so two facts were kept inside other fields. These functions
 * move them to their own, and change nothing that has no such fact inside it.
 */
public final class Format8 {
  public static final int NUMBER = 8;

  /** A backup did not say which versions its job had seen. No cluster has published so often. */
  public static final long LAST_TABLE_VERSION = 1_000_000_000;

  private static final byte[] ORIGIN = "Tessera origin\n".getBytes(US_ASCII);
  private static final String COLUMNS = "_columns";

  private Format8() {}

  /** A job's origin, which was the layout of one more input table, after a signature. */
  record StoredOrigin(Outline outline, List<EarlierInput.Digested> files, boolean firstRules) {}

  /** Of a serving job. What it recorded of its input is set aside, for the load that saves that. */
  public static JobMetadata.Inputs convert(JobMetadata.Inputs old) {
    List<Loaded> all = old.loaded();
    if (all.isEmpty() || old.origin().isPresent() || old.earlier().length > 0) {
      return old;
    }
    byte[] last = all.getLast().layout();
    Optional<StoredOrigin> origin =
        Optional.of(last)
            .filter(_ -> Arrays.equals(Arrays.copyOf(last, ORIGIN.length), ORIGIN))
            .map(_ -> Arrays.copyOfRange(last, ORIGIN.length, last.length))
            .map(bytes -> Wire.decode(StoredOrigin.class, bytes));
    List<Loaded> loaded = all.subList(0, all.size() - (origin.isPresent() ? 1 : 0));
    var earlier =
        new EarlierInput(
            loaded,
            origin.map(StoredOrigin::files).orElse(List.of()),
            origin.map(StoredOrigin::firstRules).orElse(true),
            EarlierInput.Names.UNASKED);
    return new JobMetadata.Inputs(
        old.epoch(),
        loaded,
        origin.map(each -> new Origin(each.outline, each.firstRules, true)),
        List.of(),
        loaded.isEmpty() ? new byte[0] : earlier.encode());
  }

  /** A published table's columns were one more of its files, with a line for each. */
  public static TableInfo withColumnsAmong(Map<String, byte[]> files, TableInfo old) {
    byte[] lines = files.get(COLUMNS);
    return lines == null
        ? old
        : old.withDeclaredColumns(new String(lines, UTF_8).lines().map(Format8::column).toList());
  }

  public static Map<String, byte[]> withoutColumns(Map<String, byte[]> files) {
    Map<String, byte[]> others = new TreeMap<>(files);
    others.remove(COLUMNS);
    return others;
  }

  private static Column column(String line) {
    String[] words = line.split(" ", -1);
    return new Column(words[0], Column.Type.valueOf(words[1]), Boolean.parseBoolean(words[2]));
  }
}
