package tessera.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Pattern;

/** Keeps data, such as a crawled URL, from giving commands to the terminal that shows it. */
public final class Terminal {
  private static final Pattern CONTROL = Pattern.compile("\\p{Cc}");

  private Terminal() {}

  /** Text in UTF-8, for standard output. A pipe or a file gets it unchanged. */
  public static byte[] printable(byte[] text) {
    return System.console() == null ? text : escape(text);
  }

  static byte[] escape(byte[] text) {
    return CONTROL
        .matcher(new String(text, UTF_8))
        .replaceAll(control -> "\\\\x%02x".formatted((int) control.group().charAt(0)))
        .getBytes(UTF_8);
  }
}
