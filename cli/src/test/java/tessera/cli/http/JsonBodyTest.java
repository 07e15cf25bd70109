package tessera.cli.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** The bodies that are refused break off, so a parser that read to their end would say that. */
class JsonBodyTest {
  @Test
  void unknownMemberIsRefusedBeforeItsValueIsRead() {
    assertThatThrownBy(() -> JsonBody.parse("{\"keys\":[1,2,".getBytes(UTF_8)))
        .hasMessageContaining("unknown member \"keys\"");
  }

  @Test
  void moreValuesThanTheUsualBodyCanHoldAreRefused() {
    String most = "{\"keys\":[" + "1,".repeat(HttpApi.MAX_BODY_BYTES / 2 - 8);
    assertThat(JsonBody.parse((most + "1]}").getBytes(UTF_8), "keys").texts("keys"))
        .hasSize(HttpApi.MAX_BODY_BYTES / 2 - 7);
    assertThatThrownBy(
            () ->
                JsonBody.parse(
                    (most + "1,".repeat(HttpApi.MAX_BODY_BYTES)).getBytes(UTF_8), "keys"))
        .hasMessageContaining("too many values");
  }
}
