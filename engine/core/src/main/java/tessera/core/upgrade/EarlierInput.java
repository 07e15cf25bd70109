package tessera.core.upgrade;

import java.util.List;
import tessera.api.BadInputException;
import tessera.core.spi.FileStore.Entry;
import tessera.core.spi.InputRules;
import tessera.core.step.InputTable.Loaded;
import tessera.protocol.Wire;

/**
 * What format 5 or 8 recorded of a serving job's input. It is kept until a checkpoint holds the
 * input itself.
 *
 * @param loaded for each input table
 * @param files empty unless format 8 has loaded the input, if only in a recovery
 * @param format5 whether the job began in format 5
 * @param names whether the user has been asked if any file was renamed
 */
public record EarlierInput(
    List<Loaded> loaded, List<Digested> files, boolean format5, Names names) {
  /**
   * Format 5 recorded the files' names only in one hash with their times. After a copy nothing can
   * tell whether one was renamed, which may change how it is parsed. So the job stops once and
   * asks, and to resume it is to answer.
   */
  public enum Names {
    UNASKED,
    ASKED,
    CONFIRMED
  }

  /** Format 8 put this among the digests of a job that it began. */
  private static final Digested BEGUN_IN_FORMAT_8 = new Digested(new Entry("", false, 0, ""), "4");

  /** One version of a file. Its location and its digest are {@link FileDigests#hashOf hashes}. */
  public record Digested(Entry file, String digest) {}

  public static EarlierInput decode(byte[] encoded) {
    return Wire.decode(EarlierInput.class, encoded);
  }

  public byte[] encode() {
    return Wire.encode(EarlierInput.class, this);
  }

  /** What to keep, in place of an encoded record, when a user resumes the job. */
  public static byte[] resumed(byte[] encoded) {
    return decode(encoded).names == Names.ASKED
        ? decode(encoded).with(Names.CONFIRMED).encode()
        : encoded;
  }

  EarlierInput with(Names other) {
    return new EarlierInput(loaded, files, format5, other);
  }

  /** Only a job with files had rules that mattered, or a record of digests to tell them by. */
  InputRules rules(boolean hasFiles) {
    if (hasFiles && !format5 && !files.contains(BEGUN_IN_FORMAT_8)) {
      throw new BadInputException(
          "this job began under a development build (of format 6 or 7), whose rules for input this release lacks; its saved state is unchanged");
    }
    return format5 ? InputRules.FIRST : InputRules.SECOND;
  }
}
