package tessera.graph.input;

import java.util.Arrays;
import java.util.Optional;
import tessera.api.ByteSlice;
import tessera.formats.urls.HostNames;

/** What a graph's import did to all its names, which later input must agree with. */
public enum NameForm {
  AS_WRITTEN,
  /** By {@code --normalize}. */
  NORMAL,
  /** By {@code --by host} or {@code --by domain}. */
  HOSTS;

  /** The name to try if the graph lacks this one. Changes may have added a host in any spelling. */
  public Optional<byte[]> otherSpellingOf(byte[] name) {
    if (this != HOSTS) {
      return Optional.empty();
    }
    ByteSlice host = HostNames.of(new ByteSlice().set(name, 0, name.length));
    return Optional.of(
            Arrays.copyOfRange(host.array(), host.offset(), host.offset() + host.length()))
        .filter(other -> !Arrays.equals(other, name));
  }
}
