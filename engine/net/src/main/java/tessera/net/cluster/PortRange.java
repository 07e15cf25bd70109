package tessera.net.cluster;

import tessera.api.BadInputException;

/** Consecutive ports, both ends included. */
public record PortRange(int first, int last) {
  /** Whichever port the system hands out. */
  public static final PortRange ANY = new PortRange(0, 0);

  /** Reads {@code FIRST-LAST}. */
  public static PortRange parse(String text) {
    if (text.matches("\\d{1,5}-\\d{1,5}")) {
      int dash = text.indexOf('-');
      int first = Integer.parseInt(text.substring(0, dash));
      int last = Integer.parseInt(text.substring(dash + 1));
      if (first <= last && last <= Address.HIGHEST_PORT) {
        return new PortRange(first, last);
      }
    }
    throw new BadInputException("expected ports such as 7101-7116, found \"" + text + "\"");
  }

  @Override
  public String toString() {
    return first + "-" + last;
  }
}
