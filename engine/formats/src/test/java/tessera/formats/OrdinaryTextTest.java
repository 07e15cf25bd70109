package tessera.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.api.Row;
import tessera.core.spi.FileStore;
import tessera.core.spi.InputRules;
import tessera.formats.edges.EdgeReader.Columns;

/**
 * Text as people and their tools write it gives the same graph as a clean file, or names the cause.
 */
class OrdinaryTextTest {
  @TempDir Path directory;

  /** Each is the triangle 1 2 3. A tilde is a line break. */
  static Stream<Arguments> triangles() {
    return Stream.of(
        arguments("spaces.csv", "", "1 2 1.0~2 3 1.0~3 1 1.0"),
        arguments("tabs.csv", "", "1\t2~2\t3~3\t1"),
        arguments("pipes.csv", "--header", "src|dst~1|2~2|3~3|1"),
        arguments("semicolons.csv", "--header", "src;dst~\"1\";\"2\"~2;3~3;1"),
        arguments("commas.txt", "", "# made by hand~1,2~2,3~3,1"),
        arguments("commas.tsv", "--header", "to,from~2,1~3,2~1,3"),
        arguments("hive", "", "1\0012~2\0013~3\0011"),
        arguments("hive", "--separator \\001", "1\0012\001\\N~2\0013~3\0011"),
        arguments("sheet.csv", "--header", "src,dst,weight~1,2,1~   ~2,3,1~,,~3,1,1~,,"),
        arguments("colons", "--separator :", "1:2~2:3~3:1"),
        arguments("percent", "--comment %", "% directed~1 2~% two~2 3~3 1"),
        arguments(
            "comments.csv",
            "--comment # --header-line after-comments",
            "# by \"me~src,dst~1,2~#x,y~2,3~3,1"),
        arguments("numpy.csv", "--comment # --header-line last-comment", "#dst,src~2,1~3,2~1,3"),
        arguments(
            "quoted.tsv", "--header", "\"src\"\t\"dst\"~\"1\"\t\"2\"~\"2\"\t\"3\"~\"3\"\t\"1\""),
        arguments("r.txt", "--header", "\"from\" \"to\"~1 2~2 3~3 1"),
        arguments("quoted", "", "\"1\"\t\"2\"~\"2\"\t\"3\"~\"3\"\t\"1\""),
        arguments("typed.csv", "--header", "Source, Target~1, 2~2 ,3~3,  \"1\" "),
        arguments("typed.csv", "", "1, 2~2, 3~3, 1"),
        arguments("typed.txt", "", "1, 2~2, 3~3, 1"),
        arguments("numbered.csv", "--header", "idx,srchost,dsthost~7,1,2~8,2,3~9,3,1"),
        arguments("pandas.csv", "--header", ",target_id,source_id~0,2,1~1,3,2~2,1,3"),
        arguments("neo4j.csv", "--header", ":END_ID,:START_ID~2,1~3,2~1,3"),
        arguments(
            "lines.jsonl",
            "",
            "{\"src\":1,\"dst\":2}~~{\"dst\":\"3\",\"x\":\"text\",\"src\":2}~{\"src\":3,\"dst\":1}"),
        arguments(
            "json",
            "--columns e.a,e.b",
            "{\"e\":{\"a\":1, \"b\":2}}~{\"e\":{\"a\":2,\"b\":3}}~{\"e.a\":3,\"e.b\":1}"));
  }

  @ParameterizedTest
  @MethodSource("triangles")
  void itIsTheSameGraphForEitherKindOfIdsAndAnySplits(String name, String options, String text)
      throws IOException {
    for (String content : List.of(text, "\ufeff" + text.replace("~", "\r~") + "\r~")) {
      for (int splitBytes : new int[] {3, 1000}) {
        assertThat(
                Read.numbers(
                        file(content), input(name, options), splitBytes, Columns.WEIGHTED_LINKS)
                    .lines())
            .containsExactly("1 2 1.0", "2 3 1.0", "3 1 1.0");
        assertThat(Read.texts(file(content), input(name, options), splitBytes).lines())
            .containsExactly("1|2|1.0", "2|3|1.0", "3|1|1.0");
      }
    }
  }

  static Stream<Arguments> doubtful() {
    return Stream.of(
        arguments("a.tsv", "--no-header", "a\tb~b\t\\N", "\\N stands for null"),
        arguments("a.csv", "--no-header", "a,b~\\N,b", "\\N stands for null"),
        arguments("a.csv", "--no-header", "a,\"[\"\"b\"\",\"\"c\"\"]\"", "not a list"),
        arguments("a.csv", "--no-header", "a,\"['b']\"", "not a list"),
        arguments("a.csv", "--no-header", "a,[]", "not a list"),
        arguments("a.tsv", "--no-header", "a\t{b,c}", "not a list"),
        arguments("a.tsv", "--no-header", "a\t[http://b/]", "not a list"),
        arguments("a", "", "% directed~a b", "--comment '%'"),
        arguments("a.csv", "", "source_url,target_url~a,b", "--header"),
        arguments("a.csv", "", "a;b;0,5~b;c;1,5", "--separator ';'"),
        arguments("a.csv", "--separator ; --no-header", "a;b;0,5~b;c;1,5", "weight"),
        arguments("a.json", "", "[{\"src\":1,\"dst\":2}]", "one whole object on each"),
        arguments("a.json", "", "{~\"src\":1,\"dst\":2~}", "one whole object on each"),
        arguments("a.jsonl", "", "{\"src\":1,\"dst\":2}~{\"src\":1,", "a.jsonl:2: expected JSON"),
        arguments(
            "a.jsonl",
            "",
            "{\"src\":1,\"dst\":2}~{\"src\":1,\"dst\":null}",
            "a.jsonl:2: expected an id"),
        arguments(
            "a.jsonl",
            "",
            "{\"src\":1,\"dst\":2}~{\"src\":[1],\"dst\":2}",
            "a.jsonl:2: expected one value in src"),
        arguments(
            "a.mtx",
            "",
            "%%MatrixMarket matrix coordinate pattern general~1 1 1~1 1",
            "Matrix Market"),
        arguments("a.ivecs", "", "a b", "only as vectors"));
  }

  @ParameterizedTest
  @MethodSource("doubtful")
  void whatIsNoIdNeverBecomesAPage(String name, String options, String text, String cause) {
    assertThatThrownBy(() -> Read.texts(file(text), input(name, options), 1000))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(cause);
  }

  @Test
  void firstLineIsALinkIfThereIsSaidToBeNoHeader() throws IOException {
    assertThat(Read.texts(file("from,to~a,b"), input("a.csv", "--no-header"), 4).lines())
        .containsExactly("from|to|1.0", "a|b|1.0");
    assertThatThrownBy(() -> input("a.csv", "--no-header --header"))
        .hasMessageContaining("contradicts");
  }

  @Test
  void idsThatOnlyResembleThoseAreKept() throws IOException {
    String text = "a,[::1]~a,{0f8f-1}~a,\"[[Paris, Texas]]\"~a,\"\\N\"~a, b~\"a;b\",c;d";
    assertThat(Read.texts(file(text), input("a.csv", "--no-header"), 1000).lines())
        .containsExactly(
            "a|[::1]|1.0",
            "a|{0f8f-1}|1.0",
            "a|[[Paris, Texas]]|1.0",
            "a|\\N|1.0",
            "a| b|1.0",
            "a;b|c;d|1.0");
  }

  @ParameterizedTest
  @CsvSource({"a, -5 2.0~2 -9223372036854775808", "a.csv, '-5.0,2.00~2,-9223372036854775808'"})
  void idsMayBeSignedOrWrittenAsFloats(String name, String text) throws IOException {
    Read.Result read = Read.numbers(file(text), input(name, ""), 4, Columns.LINKS);
    assertThat(read.lines()).containsExactly("18446744073709551611 2", "2 9223372036854775808");
    read.summary().check();
    assertThat(read.summary().idType()).isEqualTo(Row.Type.INT64);

    String both = text + "~" + text.replace("-9", "9");
    assertThatThrownBy(Read.numbers(file(both), input(name, ""), 4, Columns.LINKS).summary()::check)
        .hasMessageContaining("no 64-bit type holds both");
  }

  @Test
  void aHeaderInAFileOfItsOwnNamesTheColumnsOfItsParts() throws IOException {
    Files.writeString(directory.resolve("links_header.csv"), ":END_ID,:START_ID,weight\n");
    Files.writeString(directory.resolve("links_0.csv"), "2,1,5\n3,2,6\n");
    Files.writeString(directory.resolve("more.csv"), "3,1\n");
    assertThat(Read.texts(Storage.files(), Read.input(directory), 4).lines())
        .containsExactly("1|2|5.0", "2|3|6.0", "3|1|1.0");
  }

  @Test
  void earlierReleasesAreNotSecondGuessed() throws IOException {
    FileStore store = Read.withRules(file("a, b~a, \\N~a,\\N~a,[]"), InputRules.SECOND);
    assertThat(Read.texts(store, input("a.csv", ""), 1000).lines())
        .containsExactly("a| b|1.0", "a| \\N|1.0", "a|\\N|1.0", "a|[]|1.0");
    Read.Result numbers =
        Read.numbers(
            Read.withRules(file("1 2~-1 2~1.0 2"), InputRules.SECOND),
            input("a", "--max-bad-records 2"),
            1000,
            Columns.LINKS);
    assertThat(numbers.lines()).containsExactly("1 2");
  }

  private static FileInput input(String name, String options) {
    return Read.input(name, options.isEmpty() ? new String[0] : options.split(" "));
  }

  private static OneFile file(String text) {
    return new OneFile(text.replace('~', '\n').getBytes(UTF_8));
  }
}
