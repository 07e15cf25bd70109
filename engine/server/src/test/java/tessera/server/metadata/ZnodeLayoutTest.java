package tessera.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The metadata store's own format number lies in these nodes, so a new form needs a new first byte.
 */
class ZnodeLayoutTest {
  @Test
  void nodesKeepTheirBytesAndAnUnknownFormIsRefused() {
    assertThat(new ZnodeLayout.Inline(new byte[] {7}).encode()).asHexString().isEqualTo("0007");
    ZnodeLayout.Chunked chunked = new ZnodeLayout.Chunked(2, 3, (128 << 10) + 1);
    assertThat(chunked.encode())
        .asHexString()
        .isEqualTo("01" + "0000000000000002" + "0000000000000003" + "00020001");
    assertThat(chunked.chunks()).containsExactly("2-3-0", "2-3-1");
    assertThat(new ZnodeLayout.WithDeltas(List.of(chunked, chunked)).encode())
        .asHexString()
        .isEqualTo("02" + ("0000000000000002" + "0000000000000003" + "00020001").repeat(2));
    assertThatThrownBy(() -> ZnodeLayout.Stored.decode(new byte[] {3}))
        .hasMessageContaining("later version");
  }
}
