package tessera.core.spi;

/**
 * By whose rules input is listed and parsed. A serving job that an earlier release began has not
 * saved its input. It reads its files once more to do so, and must get what that release got, or
 * its updates would belong to other data. Every other read is by the {@link #CURRENT} rules.
 *
 * <p>So a change to a parser keeps the old behaviour for {@link #isEarlier} rules if it reads
 * otherwise, or refuses, what those releases accepted. To skip a bad record is to accept the file.
 */
public enum InputRules {
  /** Of the releases that stored format 5. */
  FORMAT_5,

  /** Of the release that stored format 8. */
  FORMAT_8,

  CURRENT;

  /** Whether these are the rules of any earlier release. */
  public boolean isEarlier() {
    return this != CURRENT;
  }
}
