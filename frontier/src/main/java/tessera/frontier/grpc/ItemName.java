package tessera.frontier.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.WireFormat;
import crawlercommons.urlfrontier.Urlfrontier.DiscoveredURLItem;
import crawlercommons.urlfrontier.Urlfrontier.KnownURLItem;
import crawlercommons.urlfrontier.Urlfrontier.URLInfo;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Finds an encoded item's {@code ID}, or else its URL, in bounded memory. It is given the bytes as
 * they arrive, which protobuf's own parser cannot be. It stops at anything that is malformed.
 *
 * <pre>
 * TAG --> NUMBER --> TAG
 * TAG --> LENGTH --> CONTENT --> TAG, or straight to TAG within a message that holds the URL
 * </pre>
 */
final class ItemName {
  private enum State {
    TAG,
    NUMBER,
    LENGTH,
    CONTENT,
    STOPPED
  }

  /** How deep the URL lies: in the info, in the known or discovered item. */
  private static final int URL_DEPTH = 2;

  private final int maxBytes;
  private final ByteString.Output id = ByteString.newOutput();
  private final ByteString.Output url = ByteString.newOutput();

  /** Where each of the messages that have been entered ends. */
  private final long[] ends = new long[URL_DEPTH];

  private State state = State.TAG;
  private long position;
  private int depth;
  private long varint;
  private int varintBits;
  private int field;
  private int infoField;
  private long contentEnd;
  private ByteString.@Nullable Output kept;

  /** A longer name is cut short. */
  ItemName(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Takes the item's next bytes. */
  void read(ByteBuffer bytes) {
    while (bytes.hasRemaining() && state != State.STOPPED) {
      if (state == State.CONTENT) {
        readContent(bytes);
      } else {
        readVarint(bytes.get());
      }
    }
  }

  /** An item with that name as its {@code ID}, and no URL, which is therefore skipped. */
  URLItem toItem() {
    ByteString name = (id.size() > 0 ? id : url).toByteString();
    return URLItem.newBuilder().setID(name.toStringUtf8()).build();
  }

  private void readContent(ByteBuffer bytes) {
    int count = (int) Math.min(bytes.remaining(), contentEnd - position);
    if (kept != null && kept.size() < maxBytes) {
      byte[] part = new byte[Math.min(count, maxBytes - kept.size())];
      bytes.get(bytes.position(), part);
      kept.write(part, 0, part.length);
    }
    bytes.position(bytes.position() + count);
    position += count;
    if (position == contentEnd) {
      nextField();
    }
  }

  private void readVarint(byte next) {
    position++;
    varint |= (next & 0x7fL) << varintBits;
    varintBits += 7;
    if (next >= 0) {
      long value = varint;
      varint = 0;
      varintBits = 0;
      switch (state) {
        case TAG -> beginField((int) value);
        case LENGTH -> beginContent((int) value);
        default -> nextField();
      }
    }
  }

  private void beginField(int tag) {
    field = WireFormat.getTagFieldNumber(tag);
    kept = null;
    switch (WireFormat.getTagWireType(tag)) {
      case WireFormat.WIRETYPE_VARINT -> state = State.NUMBER;
      case WireFormat.WIRETYPE_LENGTH_DELIMITED -> state = State.LENGTH;
      case WireFormat.WIRETYPE_FIXED32 -> expectContent(Integer.BYTES);
      case WireFormat.WIRETYPE_FIXED64 -> expectContent(Long.BYTES);
      default -> state = State.STOPPED;
    }
  }

  private void beginContent(int length) {
    if (length < 0) {
      state = State.STOPPED;
    } else if (depth == 0 && field == URLItem.DISCOVERED_FIELD_NUMBER) {
      infoField = DiscoveredURLItem.INFO_FIELD_NUMBER;
      enter(length);
    } else if (depth == 0 && field == URLItem.KNOWN_FIELD_NUMBER) {
      infoField = KnownURLItem.INFO_FIELD_NUMBER;
      enter(length);
    } else if (depth == 1 && field == infoField) {
      enter(length);
    } else {
      if (depth == 0 && field == URLItem.ID_FIELD_NUMBER) {
        keepIn(id);
      } else if (depth == URL_DEPTH && field == URLInfo.URL_FIELD_NUMBER) {
        keepIn(url);
      }
      expectContent(length);
    }
  }

  private void keepIn(ByteString.Output name) {
    name.reset();
    kept = name;
  }

  private void enter(int length) {
    ends[depth++] = position + length;
    nextField();
  }

  private void expectContent(int length) {
    contentEnd = position + length;
    state = State.CONTENT;
  }

  private void nextField() {
    while (depth > 0 && position >= ends[depth - 1]) {
      depth--;
    }
    state = State.TAG;
  }
}
