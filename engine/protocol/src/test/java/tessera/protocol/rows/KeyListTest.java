package tessera.protocol.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Row;
import tessera.protocol.TableInfo;

class KeyListTest {
  private static final TableInfo TABLE =
      new TableInfo(
          "names",
          1,
          "job",
          0,
          List.of(Row.Type.TEXT, Row.Type.INT64),
          List.of(),
          0,
          8,
          List.of(),
          3);

  @Test
  void keyWithHalfASurrogatePairIsAbsentAndNotTakenForAnother() {
    assertThat(KeyList.split(TABLE, List.of("post-\ud83d")).get(0).keys()).isEmpty();
    assertThat(KeyList.split(TABLE, List.of("post-\ud83d\ude00")).get(0).keys()).isNotEmpty();
  }
}
