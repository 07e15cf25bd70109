package tessera.formats.urls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.ByteSlice;

class NormalUrlsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      https://a.com | https://a.com/
      HTTPS://A.com.:0443/#top | https://a.com/
      http://a.com:443?b=1&a=2 | http://a.com:443/?b=1&a=2
      http://a.com/%7ex%2f%c3%a9/é y%zz | http://a.com/~x%2F%C3%A9/%C3%A9%20y%25zz
      http://a.com/a/./b/%2E%2e/../../c//d/.. | http://a.com/c//
      http://a.com/.well-known/A?x=/../ | http://a.com/.well-known/A?x=/../
      http://Me@bücher.de/ | http://Me@xn--bcher-kva.de/
      http://[0:0::1]:80 | http://[::1]/
      javascript:void(0) |
      javascript://a.com/ |
      /about |
      http:///x |
      http://a b/ |
      """)
  void aUrlHasOneNormalFormOrNone(String url, @Nullable String normal) {
    assertThat(NormalUrls.of(url)).isEqualTo(Optional.ofNullable(normal));
    assertThat(NormalUrls.of(url).flatMap(NormalUrls::of)).isEqualTo(Optional.ofNullable(normal));
  }

  @ParameterizedTest
  @CsvSource({
    "www.a.com,a.com",
    "x.y.a.co.uk,a.co.uk",
    "co.uk,co.uk",
    "x.al.github.io,al.github.io",
    "10.0.0.1,10.0.0.1",
    "x.a.unlisted,a.unlisted",
    "localhost,localhost",
    "x.a.b.ck,a.b.ck",
    "x.www.ck,www.ck",
    "x.a.xn--55qx5d.cn,a.xn--55qx5d.cn",
    "w.a_b.com,a_b.com",
    "w.xn--fa-hia.de,xn--fa-hia.de"
  })
  void aDomainIsOneLabelMoreThanItsPublicSuffix(String host, String domain) {
    assertThat(Domains.of(new ByteSlice().set(host.getBytes(UTF_8), 0, host.length())))
        .hasToString(domain);
  }
}
