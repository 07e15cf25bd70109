package tessera.jobs.inlinks;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import tessera.api.Codec;
import tessera.api.DoubleTable;
import tessera.api.Kernel;
import tessera.api.KeyHash;
import tessera.api.Mailbox;
import tessera.api.Tables;
import tessera.graph.EdgeTexts;
import tessera.graph.Graph;

/**
 * Sends each link's anchor text to its target, in pieces. A message is the link's source, the
 * text's rank, the piece's offset and the piece. Messages arrive sorted, so of a source's texts the
 * longest comes first, and that is the one that counts.
 */
final class Anchors {
  private static final int MAX_BYTES = 255;
  private static final int HEADER_LONGS = 3;
  private static final int PIECE_BYTES = 3 * Long.BYTES;
  private static final int HASH_BITS = Long.SIZE - Byte.SIZE;
  private static final Pattern GAPS = Pattern.compile("[\\p{IsWhite_Space}\\p{Cc}]+");

  final Mailbox pieces;

  /** It keeps the scores for the next pass. */
  final Kernel<Codec.Nothing> send;

  Anchors(Tables tables, Graph reversed, String column, DoubleTable scores) {
    EdgeTexts texts = EdgeTexts.declare(tables, reversed, column);
    pieces = tables.mailbox("anchors", reversed.ranges(), HEADER_LONGS + PIECE_BYTES / Long.BYTES);
    send =
        tables.kernel(
            "read-anchors",
            partition -> {
              partition.keep(scores);
              Mailbox.View targets = partition.of(pieces);
              partition
                  .of(texts)
                  .forEach(
                      partition.of(reversed).ids(),
                      (source, target, text) -> send(targets, source, target, text));
            });
  }

  private static void send(Mailbox.View targets, long source, long target, String text) {
    byte[] bytes = GAPS.matcher(text).replaceAll(" ").strip().getBytes(UTF_8);
    int length = Math.min(bytes.length, MAX_BYTES);
    while (length < bytes.length && (bytes[length] & 0xc0) == 0x80) {
      length--;
    }
    long[] message = new long[HEADER_LONGS + PIECE_BYTES / Long.BYTES];
    message[0] = source;
    message[1] =
        ((long) (MAX_BYTES - length) << HASH_BITS)
            | (KeyHash.of(bytes, 0, length) & ((1L << HASH_BITS) - 1));
    for (int offset = 0; offset < length; offset += PIECE_BYTES) {
      message[2] = offset;
      ByteBuffer.wrap(Arrays.copyOfRange(bytes, offset, offset + PIECE_BYTES))
          .asLongBuffer()
          .get(message, HEADER_LONGS, message.length - HEADER_LONGS);
      targets.send(target, message);
    }
  }

  /** For a page and then some of its sources, the text from each source. Pages must ascend. */
  static List<String> read(Mailbox.Reader pieces, long[] line) {
    Map<Long, String> bySource = new HashMap<>();
    Arrays.stream(line, 1, line.length).forEach(source -> bySource.put(source, ""));
    ByteBuffer text = ByteBuffer.allocate(MAX_BYTES + PIECE_BYTES);
    boolean hasTexts = pieces.seek(line[0]);
    while (hasTexts && pieces.nextMessage()) {
      if ("".equals(bySource.get(pieces.get(0)))) {
        text.position((int) pieces.get(2));
        for (int at = 0; at < PIECE_BYTES / Long.BYTES; at++) {
          text.putLong(pieces.get(HEADER_LONGS + at));
        }
        int length = MAX_BYTES - (int) (pieces.get(1) >>> HASH_BITS);
        if (text.position() >= length) {
          bySource.put(pieces.get(0), new String(text.array(), 0, length, UTF_8));
        }
      }
    }
    return Arrays.stream(line, 1, line.length)
        .mapToObj(source -> bySource.getOrDefault(source, ""))
        .toList();
  }
}
