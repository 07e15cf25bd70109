package tessera.formats.urls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.api.ByteSlice;
import tessera.formats.optional.OptionalLibraries;

/** The registered domains of hosts. Any thread may call it. */
public final class Domains {
  @SuppressWarnings("unchecked")
  private static final Function<String, String> BY_THE_LIST =
      OptionalLibraries.instance(Function.class, "tessera.formats.domains.PublicSuffixes");

  private static final class Known {
    final byte[] host;
    final int domainBytes;

    Known(byte[] host, int domainBytes) {
      this.host = host;
      this.domainBytes = domainBytes;
    }
  }

  /** A direct-mapped cache. Races are harmless, since an entry's fields are final. */
  private static final @Nullable Known[] RECENT = new Known[1 << 16];

  private Domains() {}

  /** Narrows the {@linkplain HostNames name of a host} to that of its domain. */
  public static ByteSlice of(ByteSlice host) {
    byte[] text = host.array();
    int end = host.offset() + host.length();
    int hash = 0;
    for (int at = host.offset(); at < end; at++) {
      hash = 31 * hash + text[at];
    }
    int slot = (hash * 0x9e3779b9) >>> 16;
    Known known = RECENT[slot];
    if (known == null
        || !Arrays.equals(known.host, 0, known.host.length, text, host.offset(), end)) {
      byte[] name = Arrays.copyOfRange(text, host.offset(), end);
      known =
          new Known(
              name,
              Math.min(name.length, BY_THE_LIST.apply(new String(name, ISO_8859_1)).length()));
      RECENT[slot] = known;
    }
    return host.set(text, end - known.domainBytes, known.domainBytes);
  }
}
