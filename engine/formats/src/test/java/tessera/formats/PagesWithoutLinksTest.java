package tessera.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.formats.TableWriter.Type.STRING;
import static tessera.formats.TableWriter.Type.STRUCTS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PagesWithoutLinksTest {
  @TempDir Path directory;

  @Test
  void watResponseWithoutAnchorsIsAPage() throws IOException {
    String json =
        """
        {"Envelope":{"WARC-Header-Metadata":{"WARC-Type":"response","WARC-Target-URI":"http://a.com/x.pdf"}}}""";

    assertThat(Read.graph(wat(json), "--columns=url,outlinks", "--where=outlinks.rel = ''"))
        .containsExactly("http://a.com/x.pdf");
  }

  @Test
  void orcBatchMayEndInListsThatAreEmptyOrNull() throws IOException {
    Path file =
        TableWriter.write(
            directory.resolve("crawl.orc"),
            List.of(STRING.named("url"), STRUCTS.named("outlinks", STRING.named("url"))),
            List.of(
                Map.of(
                    "url",
                    "a",
                    "outlinks",
                    IntStream.range(0, 1024)
                        .mapToObj(link -> Map.of("url", "b" + link % 2))
                        .toList()),
                Map.of("url", "empty", "outlinks", List.of()),
                Map.of("url", "null")));

    assertThat(Read.graph(file, "--columns=url,outlinks.url"))
        .containsExactly("a", "a>b0", "a>b1", "b0", "b1", "empty", "null");
  }

  @Test
  void watPageInAngleBracketsMayHaveALongDataLink() throws IOException {
    String json =
        """
        {"Envelope":{"WARC-Header-Metadata":{"WARC-Type":"response","WARC-Target-URI":"<http://a.com/>"},
        "Payload-Metadata":{"HTTP-Response-Metadata":{"HTML-Metadata":{"Links":[
        {"path":"A@/href","url":"x"},{"path":"A@/href","url":"data:%s"}]}}}}}"""
            .formatted("A".repeat(20_000));

    assertThat(Read.graph(wat(json), "--columns=url,outlinks", "--normalize"))
        .containsExactly("http://a.com/", "http://a.com/>http://a.com/x", "http://a.com/x");
  }

  @Test
  void relativeLinksOfWatKeepTheirSpelling() throws IOException {
    String json =
        """
        {"Envelope":{"WARC-Header-Metadata":{"WARC-Type":"response","WARC-Target-URI":"http://A.com/%7ea/b?q=/"},
        "Payload-Metadata":{"HTTP-Response-Metadata":{"HTML-Metadata":{"Links":[
        {"path":"A@/href","url":"/caf%c3%a9/"},{"path":"A@/href","url":"./x/../y|z#top"},
        {"path":"A@/href","url":"/a b/\\u00e9?c d"},{"path":"A@/href","url":"//\\u00e9.com/\\u00e9"},
        {"path":"A@/href","url":"//b.com"},{"path":"A@/href","url":"?r=/../"}]}}}}}""";

    assertThat(Read.graph(wat(json), "--columns=url,outlinks"))
        .contains(
            "http://A.com/a%20b/%C3%A9?c%20d",
            "http://é.com/%C3%A9",
            "http://A.com/caf%c3%a9/",
            "http://A.com/%7ea/y|z",
            "http://b.com/",
            "http://A.com/%7ea/b?r=/../");
  }

  private Path wat(String json) throws IOException {
    return Files.writeString(
        directory.resolve("a.warc.wat"),
        "WARC/1.0\r\nWARC-Type: metadata\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n"
            .formatted(json.length(), json));
  }
}
