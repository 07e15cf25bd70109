package tessera.protocol.rows;

import java.nio.charset.StandardCharsets;
import java.util.Objects;
import tessera.api.BadInputException;
import tessera.api.Output;
import tessera.api.Row;
import tessera.internal.Wtf8;
import tessera.protocol.encoding.Decimal;

/**
 * The engine's side of {@link Output.Lines}. Every field becomes text, or a {@link Row.Type} with
 * 64 bits: an integer's value, or a double's encoding. Files and published tables take that one
 * form.
 */
public abstract class TypedLines implements Output.Lines {
  public abstract void addNumber(Row.Type type, long bits);

  /** The range has been checked. */
  public abstract void addText(byte[] utf8, int offset, int length);

  /** Whether these lead to a file that may copy pages. Others are best given texts spelt out. */
  public boolean takesPages() {
    return false;
  }

  /** One of a page's texts. */
  public void addText(TextPage page, int index) {
    page.spell(index, this::addText);
  }

  /**
   * Text that came as a string, and so may be prose or several values, where ids come as bytes. A
   * file of text leaves the separators of its line alone.
   */
  public void addString(byte[] utf8, int offset, int length) {
    addText(utf8, offset, length);
  }

  @Override
  public final Output.Lines add(long value) {
    addNumber(Row.Type.INT64, value);
    return this;
  }

  @Override
  public final Output.Lines addUnsigned(long value) {
    addNumber(Row.Type.UINT64, value);
    return this;
  }

  @Override
  public final Output.Lines addInt32(int value) {
    addNumber(Row.Type.INT32, value);
    return this;
  }

  @Override
  public final Output.Lines addUnsignedInt32(int value) {
    addNumber(Row.Type.UINT32, Integer.toUnsignedLong(value));
    return this;
  }

  @Override
  public final Output.Lines add(double value) {
    addNumber(Row.Type.DOUBLE, Double.doubleToLongBits(value));
    return this;
  }

  @Override
  public final Output.Lines add(String text) {
    try {
      if (!Wtf8.isWellFormed(text)) {
        throw new BadInputException(
            "a field holds half of a surrogate pair, which UTF-8 cannot show; cut text only between code points");
      }
    } catch (RuntimeException e) {
      throw refused(e);
    }
    byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
    addString(utf8, 0, utf8.length);
    return this;
  }

  @Override
  public final Output.Lines add(byte[] utf8, int offset, int length) {
    try {
      Objects.checkFromIndexSize(offset, length, utf8.length);
    } catch (RuntimeException e) {
      throw refused(e);
    }
    addText(utf8, offset, length);
    return this;
  }

  /**
   * Called when a field is left out of its line, which must then never be written. Returns the
   * cause.
   */
  protected RuntimeException refused(RuntimeException cause) {
    return cause;
  }

  /** Spells a number as a text file does, and returns where it ends. See {@link Decimal}. */
  public static int format(Row.Type type, long bits, byte[] into, int at) {
    if (type == Row.Type.DOUBLE) {
      return Decimal.writeDouble(into, at, Double.longBitsToDouble(bits));
    }
    return type == Row.Type.UINT64
        ? Decimal.writeUnsigned(into, at, bits)
        : Decimal.writeSigned(into, at, bits);
  }

  /** Adds a number in this form to any lines. */
  public static Output.Lines addTo(Output.Lines lines, Row.Type type, long bits) {
    return switch (type) {
      case INT64 -> lines.add(bits);
      case UINT64 -> lines.addUnsigned(bits);
      case INT32 -> lines.addInt32((int) bits);
      case UINT32 -> lines.addUnsignedInt32((int) bits);
      case DOUBLE -> lines.add(Double.longBitsToDouble(bits));
      case TEXT -> throw new IllegalArgumentException("text is not a number");
    };
  }
}
