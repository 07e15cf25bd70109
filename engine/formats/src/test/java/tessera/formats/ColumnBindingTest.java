package tessera.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.formats.TableWriter.Type.FLOAT;
import static tessera.formats.TableWriter.Type.LONG;
import static tessera.formats.TableWriter.Type.STRING;
import static tessera.formats.TableWriter.Type.STRUCTS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.formats.edges.EdgeReader.Columns;

/** What a column's name means does not depend on the file, or the line, that is being read. */
class ColumnBindingTest {
  private static final String LINKS = "--columns=url,outlinks.url";
  private static final String LATE =
      "{'url':'c','outlinks':[{'url':'ad','rel':'nofollow'},{'url':'d'}]}\n";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"", ",'outlinks':null", ",'outlinks':[]", ",'outlinks':[{'url':'a'}]"})
  void fieldOfLinksMayFirstShowLateInAFile(String earlyLinks) throws IOException {
    json("0", "{'url':'a'%s}\n".formatted(earlyLinks).repeat(100) + LATE);

    assertThat(graph(LINKS, "--where=outlinks.rel IS NULL"))
        .contains("a", "c>d")
        .doesNotContain("ad");
  }

  @Test
  void conditionOnALateFieldIsTriedOnEveryLink() throws IOException {
    json("0", LATE.replace("'c'", "'b'"));
    json("1", "{'url':'a','outlinks':[{'url':'a'}]}\n".repeat(100) + LATE);

    assertThat(graph(LINKS, "--where=outlinks.rel IS NULL"))
        .contains("b>d", "c>d")
        .doesNotContain("ad");
  }

  @ParameterizedTest
  @ValueSource(strings = {"jsonl", "parquet", "orc"})
  void conditionOnLinksKeepsThePagesOfAFileThatLacksTheField(String format) throws IOException {
    json("new", LATE);
    TableWriter.write(
        directory.resolve("old." + format),
        List.of(STRING.named("url"), STRUCTS.named("outlinks", STRING.named("url"))),
        List.of(
            Map.of("url", "a", "outlinks", List.of(Map.of("url", "x"))),
            Map.of("url", "b", "outlinks", List.of())));

    assertThat(graph(LINKS, "--where=outlinks.rel = 'nofollow'"))
        .containsExactly("a", "ad", "b", "c", "c>ad");
  }

  @Test
  void otherFilesShowWhichNameIsTheList() throws IOException {
    json("0", "{'url':'failed'}\n");
    json(
        "1",
        "{'url':'a','http':{'code':200,'links':['b']},'out':[{'to':{'url':'c'},'code':200}]}\n");

    assertThat(graph("--columns=url,http.links", "--where=http.code = 200"))
        .containsExactly("a", "a>b", "b");
    assertThat(graph("--columns=url,out.to.url", "--where=out.code = 200"))
        .containsExactly("a", "a>c", "c", "failed");
  }

  @Test
  void listsThatAreAllEmptyMayHaveAnyFields() throws IOException {
    json("0", "{'url':'a','outlinks':[]}\n");
    // As Arrow writes them.
    MessageType schema =
        MessageTypeParser.parseMessageType(
            "message m { optional binary url (STRING); optional group outlinks (LIST) { repeated group list { optional int32 element (UNKNOWN); } } }");
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(directory.resolve("1.parquet")))
            .withConf(new PlainParquetConfiguration())
            .withType(schema)
            .build()) {
      Group row = new SimpleGroup(schema).append("url", "b");
      row.addGroup("outlinks");
      writer.write(row);
    }

    assertThat(graph(LINKS, "--where=outlinks.rell = ''")).containsExactly("a", "b");
    json("2", LATE);
    assertThatThrownBy(() -> graph(LINKS, "--where=outlinks.rell = ''"))
        .hasMessageContaining("no file of the input has the column \"outlinks.rell\"");
  }

  @Test
  void memberWithTheExactNameWins() throws IOException {
    json(
        "0",
        "{'URL':'a','outlinks':[]}\n".repeat(100)
            + "{'url':'b','URL':'no','outlinks':[{'URL':{},'url':'c'}],'OUTLINKS':[{'url':'no'}]}\n");
    json(
        "1",
        "{'url':'d','outlinks':[{'url':'e','rel':null,'REL':'x'},{'url':'f','REL':'x'}]}\n{'Url':'g'}\n");

    assertThat(graph(LINKS, "--where=outlinks.rel IS NULL"))
        .containsExactly("a", "b", "b>c", "c", "d", "d>e", "d>f", "e", "f", "g");
  }

  @Test
  void nameOfAnInnerMemberMayHaveADot() throws IOException {
    json("0", "{'url':'a','outlinks':[{'url':'b','html.rel':'x'},{'url':'c'}]}\n");

    assertThat(graph(LINKS, "--where=outlinks.html.rel = 'x'")).containsExactly("a", "a>b", "b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"jsonl", "csv", "parquet", "orc"})
  void numbersAreComparedAsNumbers(String format) throws IOException {
    TableWriter.write(
        directory.resolve("0." + format),
        List.of(
            LONG.named("src"),
            LONG.named("dst"),
            LONG.named("a"),
            LONG.named("b"),
            FLOAT.named("f")),
        List.of(
            Map.of("src", 1L, "dst", 2L, "a", 9L, "b", 10L, "f", 0.1f),
            Map.of("src", 3L, "dst", 4L, "a", 100L, "b", 20L, "f", 0.7f)));

    String a = format.equals("csv") ? "CAST(a AS BIGINT)" : "a";
    for (String condition :
        List.of(a + " > b", "least(" + a + ", b) = 20", "f >= 0.7", "f > 0.1")) {
      assertThat(graph("--header", "--where=" + condition))
          .as(condition)
          .containsExactly("3", "3>4", "4");
    }
  }

  @Test
  void textThatLooksLikeANumberStaysText() throws IOException {
    json(
        "0",
        "{'src':'a','dst':'b','v':'1.10','w':'1.1','code':'timeout'}\n{'src':'c','dst':'d','code':200}\n");
    Files.writeString(directory.resolve("1.csv"), "src,dst,v,w,code\n1,1.0,007,7,timeout\n");

    assertThat(
            graph(
                "--header",
                "--where=code = 'timeout' AND CAST(v AS VARCHAR) <> w AND w <> '7.0' AND src <> dst"))
        .containsExactly("1", "1.0", "1>1.0", "a", "a>b", "b");
  }

  @Test
  void directoriesOfOneColumnMayLookLikeDifferentTypes() throws IOException {
    TableWriter.write(
        directory.resolve("shard=10/0.parquet"),
        List.of(STRING.named("src"), STRING.named("dst")),
        List.of(Map.of("src", "a", "dst", "b")));
    json("shard=1f/0", "{'src':'c','dst':'d'}\n");

    assertThat(graph("--where=shard = '1f'")).containsExactly("c", "c>d", "d");
  }

  @Test
  void escapesInADirectoryAreUtf8() throws IOException {
    json("site=m%C3%B6bel%2F%F0%9F%98%80+%25%FF/0", "{'dst':'b'}\n");

    assertThat(graph("--columns=site,dst")).contains("möbel/😀+%%FF>b");
  }

  @Test
  void directoryIsNotPreferredToAFilesOwnColumn() throws IOException {
    json("id=7/0", "{'page':2}\n");
    json("weight=5/cost", "{'src':1,'dst':2,'cost':3}\n");
    json("weight=5/plain", "{'src':1,'dst':2}\n");

    assertThat(lines("id=7", Columns.IDS)).containsExactly("2");
    assertThat(lines("weight=5/plain.jsonl", Columns.WEIGHTED_LINKS)).containsExactly("1 2 5.0");
    assertThatThrownBy(() -> lines("weight=5/cost.jsonl", Columns.WEIGHTED_LINKS))
        .hasMessageContaining("may be the weight");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nullTestOfTheListItselfIsOneOfTheRecord(boolean parquet) throws IOException {
    if (parquet) {
      MessageType schema =
          MessageTypeParser.parseMessageType(
              "message m { required binary url (STRING); optional group out (LIST) { repeated binary array (STRING); } }");
      try (var writer =
          ExampleParquetWriter.builder(new LocalOutputFile(directory.resolve("0.parquet")))
              .withConf(new PlainParquetConfiguration())
              .withType(schema)
              .build()) {
        Group full = new SimpleGroup(schema).append("url", "a");
        full.addGroup("out").append("array", "b").append("array", "c");
        writer.write(full);
        writer.write(new SimpleGroup(schema).append("url", "failed"));
        Group empty = new SimpleGroup(schema).append("url", "empty");
        empty.addGroup("out");
        writer.write(empty);
      }
    } else {
      json(
          "0",
          "{'url':'a','out':['b','c']}\n{'url':'failed','out':null}\n{'url':'empty','out':[]}\n");
    }

    assertThat(graph("--columns=url,out", "--where=out IS NOT NULL OR url = 'x'"))
        .containsExactly("a", "a>b", "a>c", "b", "c", "empty");
    assertThat(graph("--columns=url,out", "--where=out IS NULL")).containsExactly("failed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"dt", "millis"})
  void numberIsNotComparedWithADateAsText(String column) throws IOException {
    json("dt=20270103/0", "{'src':1,'dst':2,'millis':1798934400000}\n");

    assertThatThrownBy(() -> graph("--columns=src,dst", "--where=" + column + " >= '2027-01-04'"))
        .hasMessageContaining("expected a time");
  }

  @Test
  void decimalPartitionOfATableKeepsAllItsDigits() throws IOException {
    Path file =
        TableWriter.write(
            directory.resolve("0.parquet"),
            List.of(STRING.named("src"), STRING.named("dst")),
            List.of(Map.of("src", "a", "dst", "b")));
    Files.writeString(
        Files.createDirectory(directory.resolve("_delta_log")).resolve("0".repeat(20) + ".json"),
        """
        {"protocol":{"minReaderVersion":1,"minWriterVersion":2}}
        {"metaData":{"id":"t","format":{"provider":"parquet","options":{}},"partitionColumns":["n"],\
        "configuration":{},"schemaString":"{'type':'struct','fields':[\
        {'name':'src','type':'string','nullable':true,'metadata':{}},\
        {'name':'dst','type':'string','nullable':true,'metadata':{}},\
        {'name':'n','type':'decimal(20,0)','nullable':true,'metadata':{}}]}"}}
        {"add":{"path":"0.parquet","partitionValues":{"n":"20270104100000001"},"size":%d,"modificationTime":0,"dataChange":true}}
        """
            .formatted(Files.size(file))
            .replace("'", "\\\""));

    assertThat(graph("--where=n > 20270104100000000")).contains("a>b");
  }

  private List<String> lines(String input, Columns kind) throws IOException {
    return Read.lines(Storage.files(), directory.resolve(input).toString(), 100, kind);
  }

  private void json(String name, String lines) throws IOException {
    Path file = directory.resolve(name + ".jsonl");
    Files.createDirectories(file.getParent());
    Files.writeString(file, lines.replace('\'', '"'));
  }

  private Set<String> graph(String... options) throws IOException {
    return Read.graph(directory, options);
  }
}
