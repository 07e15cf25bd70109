package tessera.formats.urls;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HostNamesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {
        "http://shop.example/a shop.example",
        "HTTP://user:pw@Shop.EXAMPLE:8080?q shop.example",
        "http://shop.example./ shop.example",
        "http://shop.example.:80 shop.example",
        "http://%73hop%2Eexample%2e/ shop.example",
        "//shop。example#top shop.example",
        "http://ＳＨＯＰ.example shop.example",
        "http://möbel.example/ xn--mbel-5qa.example",
        "http://MÖBEL.example./ xn--mbel-5qa.example",
        "http://mo\u0308bel.example/ xn--mbel-5qa.example",
        "http://m%C3%B6bel.example/ xn--mbel-5qa.example",
        "http://XN--MBEL-5QA.example/ xn--mbel-5qa.example",
        "http://faß.de/ xn--fa-hia.de",
        "http://a_b.-möbel.example/ a_b.xn---mbel-kua.example",
        "http://good.example\\@evil.example/ good.example",
        "http:\\\\good.example\\path good.example",
        "http://10.0.0.1./ 10.0.0.1",
        "http://0xa.1/ 10.0.0.1",
        "http://167772161/ 10.0.0.1",
        "http://1.example.4x/ 1.example.4x",
        "http://[2001:DB8:0:0:1:0:0:0]:80/ [2001:db8:0:0:1::]",
        "http://[0:0::1]/ [::1]",
        "http://[1:0:0:2:0:0:3:4]/ [1::2:0:0:3:4]",
        "http://[::ffff:10.0.0.1]/ 10.0.0.1",
        "http://[fe80::1%25ETH0]/ [fe80::1%25eth0]",
        "http://a.example%2Fb.example/ a.example%2fb.example",
        "http://%2573hop.example/ %2573hop.example",
        "http://A%FF.example/ a%ff.example"
      })
  void everySpellingHasTheNameThatABrowserLooksUp(String url, String name) {
    assertThat(HostNames.inUrl(url)).contains(name);
    assertThat(HostNames.of(name)).isEqualTo(name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "shop.example", "mailto:a@b.example", "http:///a", "http://a@:80/"})
  void someIdsHaveNoHost(String id) {
    assertThat(HostNames.inUrl(id)).isEmpty();
  }

  @Test
  void namingANameChangesNothing() {
    List<String> pieces =
        List.of(
            "a", "Z", ".", "。", "%", "2e", "41", "25", "ö", "ß", "\u00ad", "xn--", "0", "0x", "[",
            "]", "::", "-", " ", "א");
    Random random = new Random(1);
    for (int i = 0; i < 50_000; i++) {
      String host =
          random
              .ints(1 + random.nextInt(7), 0, pieces.size())
              .mapToObj(pieces::get)
              .collect(Collectors.joining());
      String name = HostNames.of(host);
      assertThat(HostNames.of(name)).as(host).isEqualTo(name);
    }
  }
}
