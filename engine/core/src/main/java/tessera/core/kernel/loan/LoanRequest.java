package tessera.core.kernel.loan;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;
import tessera.core.kernel.output.CommitMarkers;
import tessera.protocol.Wire;

/**
 * What a {@link Borrower} asks a {@link Lender}, as a remote read. The answer is empty unless the
 * lender is in that pass.
 *
 * @param pass the suffix of the pass's files, which no other has
 */
public record LoanRequest(String pass, Question question) {
  /** Stands where other reads have the index of a table. */
  public static final int MARK = Integer.MIN_VALUE + 1;

  sealed interface Question {}

  /**
   * For an {@link Offer}.
   *
   * @param roomBytes what the borrower can spare for one partition
   */
  record Borrow(Pace pace, long roomBytes) implements Question {}

  /** For a {@link Slice} of a column of an input, or else of the values of a dense table. */
  record Fetch(int partition, Optional<Integer> input, int column, int from) implements Question {}

  /** For whether the borrower's run could still count. */
  record IsWanted(int partition) implements Question {}

  /** The borrower's files are durable. For whether its run counts. */
  record Finish(int partition, CommitMarkers.CommitMarker result) implements Question {}

  /** The borrower's run has left nothing. The lender lends no more in this pass. */
  record HandBack(int partition) implements Question {}

  /**
   * @param more whether another partition may yet be offered
   */
  record Offer(Optional<Integer> partition, boolean more) {}

  /**
   * @param length of the whole column
   */
  record Slice(int length, byte[] packed) {
    static final int VALUES = 48 << 10;
  }

  byte[] encode() {
    byte[] body = Wire.encode(LoanRequest.class, this);
    return ByteBuffer.allocate(Integer.BYTES + body.length)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(MARK)
        .put(body)
        .array();
  }

  /** From just after the {@link #MARK}. */
  public static LoanRequest decode(ByteBuffer in) {
    byte[] body = new byte[in.remaining()];
    in.get(body);
    return Wire.decode(LoanRequest.class, body);
  }
}
