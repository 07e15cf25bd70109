package tessera.jobs.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.HexFormat;

/** The escapes of the tables: {@code \n \r \t \\ \xHH}, and {@code \s} for a space. */
final class Escapes {
  private Escapes() {}

  static byte[] decode(String text) {
    byte[] in = text.getBytes(UTF_8);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    int at = 0;
    while (at < in.length) {
      byte next = in[at++];
      if (next != '\\') {
        out.write(next);
        continue;
      }
      switch (in[at++]) {
        case 'n' -> out.write('\n');
        case 'r' -> out.write('\r');
        case 't' -> out.write('\t');
        case 's' -> out.write(' ');
        case '\\' -> out.write('\\');
        case 'x' -> {
          out.write(HexFormat.fromHexDigits(new String(in, at, 2, UTF_8)));
          at += 2;
        }
        default -> throw new IllegalArgumentException("unknown escape in " + text);
      }
    }
    return out.toByteArray();
  }

  /** An id as one word without {@code >}, in which nothing is invisible. */
  static String encode(String id) {
    StringBuilder word = new StringBuilder();
    for (int point : id.codePoints().toArray()) {
      switch (point) {
        case '\n' -> word.append("\\n");
        case '\r' -> word.append("\\r");
        case '\t' -> word.append("\\t");
        case ' ' -> word.append("\\s");
        case '\\' -> word.append("\\\\");
        default -> {
          String character = Character.toString(point);
          boolean hidden = point < ' ' || point == '>' || point == 0xfeff;
          word.append(
              hidden
                  ? HexFormat.of().withPrefix("\\x").formatHex(character.getBytes(UTF_8))
                  : character);
        }
      }
    }
    return word.toString();
  }
}
