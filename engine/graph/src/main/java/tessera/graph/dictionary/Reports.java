package tessera.graph.dictionary;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tessera.protocol.Wire;

/** Reports that are combined by appending, so that workers pass them on without decoding them. */
final class Reports {
  private Reports() {}

  static <T> byte[] encode(Class<T> type, T report) {
    byte[] bytes = Wire.encode(type, report);
    return ByteBuffer.allocate(Integer.BYTES + bytes.length)
        .putInt(bytes.length)
        .put(bytes)
        .array();
  }

  static byte[] combine(byte[] reports, byte[] others) {
    byte[] both = Arrays.copyOf(reports, reports.length + others.length);
    System.arraycopy(others, 0, both, reports.length, others.length);
    return both;
  }

  /** One report for each worker, in no particular order. */
  static <T> List<T> decode(Class<T> type, byte[] reports) {
    List<T> decoded = new ArrayList<>();
    for (ByteBuffer in = ByteBuffer.wrap(reports); in.hasRemaining(); ) {
      byte[] one = new byte[in.getInt()];
      in.get(one);
      decoded.add(Wire.decode(type, one));
    }
    return decoded;
  }
}
