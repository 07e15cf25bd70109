package tessera.core.table.mail;

import java.util.Objects;
import tessera.api.Mailbox;

/** Groups sorted messages by key. */
final class MessageReader implements Mailbox.Reader {

  private final MessageBatches rest;
  private final int stride;
  private final Runnable check;
  private final long[] messages;
  private int end;

  /** Where the first unread message is, unless this has reached {@link #end}. */
  private int next;

  /** Where the values of the message that was last read are, or -1 if it has moved on. */
  private int values = -1;

  private long key;
  private boolean hasKey;

  MessageReader(MessageBatches rest, int stride, Runnable check) {
    this.rest = rest;
    this.stride = stride;
    this.check = check;
    messages = rest.messages();
  }

  @Override
  public boolean nextKey() {
    values = -1;
    while (hasKey && hasUnread() && messages[next] == key) {
      next += stride;
    }
    hasKey = hasUnread();
    key = hasKey ? messages[next] : 0;
    return hasKey;
  }

  @Override
  public boolean seek(long wanted) {
    if (hasKey && Long.compareUnsigned(wanted, key) < 0) {
      throw new IllegalArgumentException(
          "a reader cannot go back from key %s to %s; seek keys in ascending, unsigned order"
              .formatted(Long.toUnsignedString(key), Long.toUnsignedString(wanted)));
    }
    values = -1;
    while (hasUnread() && Long.compareUnsigned(messages[next], wanted) < 0) {
      next += stride;
    }
    key = wanted;
    hasKey = true;
    return hasUnread() && messages[next] == wanted;
  }

  @Override
  public long key() {
    if (!hasKey) {
      throw new IllegalStateException("the reader is at no key; call nextKey first");
    }
    return key;
  }

  @Override
  public boolean nextMessage() {
    long wanted = key();
    if (hasUnread() && messages[next] == wanted) {
      values = next + 1;
      next += stride;
      return true;
    }
    values = -1;
    return false;
  }

  @Override
  public long get(int position) {
    if (values < 0) {
      throw new IllegalStateException("the reader is at no message; call nextMessage first");
    }
    return messages[values + Objects.checkIndex(position, stride - 1)];
  }

  private boolean hasUnread() {
    return next < end || proceed();
  }

  private boolean proceed() {
    check.run();
    end = rest.next();
    next = 0;
    return next < end;
  }
}
