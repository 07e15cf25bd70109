package tessera.graph.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.BadInputException;
import tessera.core.input.Split;

/** Each row has two files in the directory {@code changes}, and the path that names them. */
class ChangeBatchesTest {
  private static final String ROOT = "/data/changes/";

  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {
        "day=9/part day=10/part changes/day=*",
        "day=9/part day=10/part changes",
        "2026-12-31/a 2027-01-01/a changes/*/a",
        "year=2026/month=12/a year=2027/month=1/a changes",
        "links-20261231.tsv links-20270101.tsv changes/*.tsv",
        "2027-01-04-links.txt 2027-01-05-links.txt changes/*",
        "links_2027-01-04_full/a links_2027-01-05_full/a changes",
        "links20270104.txt links20270105.txt changes/*",
        "2027-1-9.txt 2027-1-10.txt changes/*",
        "part-20270104-01 part-20270105-00 changes",
        "2026/12/31/part 2027/01/01/part changes",
        "2027/01/9.txt 2027/01/10.txt changes",
        "fetched_at=2027-01-04/a fetched_at=2027-01-05/a changes/*",
        "pt=20270104/a pt=20270105/a changes",
        "segment=2/day=2027-01-04/a segment=1/day=2027-01-05/a changes",
        "hour=23/dt=2027-01-04/a hour=1/dt=2027-01-05/a changes",
        "day=31/month=1/year=2027/a day=1/month=2/year=2027/a changes",
        "2026-12/week=53/2026-12-31/a 2027-01/week=1/2027-01-04/a changes",
        "date=2026-12-31/week=53/a date=2027-01-04/week=1/a changes",
        "year=2027/week=53/dt=2027-01-01/a year=2027/week=1/dt=2027-01-04/a changes",
        "month=12/2026-12-31/a month=01/2027-01-04/a changes",
        "year=2027/month=1/region=us-east-1/day=4/a year=2027/month=1/region=eu-west-1/day=5/a changes",
        "day=3/seen=2026-11-20/a day=4/seen=2026-03-01/a changes",
        "year=2027/month=1/pt=20270104/a year=2027/month=1/pt=20270105/a changes",
        "pt=20270104/hour=23/a pt=20270105/hour=1/a changes",
        "on=2027-01-04%2000%3A00%3A00.000000/a on=2027-01-05%2000%3A00%3A00.000000/a changes",
        "run_id=scheduled__2027-01-04T00:00:00+00:00/a run_id=scheduled__2027-01-05T00:00:00+00:00/a changes/*",
        "links-2027-01-04-1 links-2027-01-05-0 changes",
        "2027/01/day=9/a 2027/01/day=10/a changes",
        "2027/01/04-links.txt 2027/01/05-links.txt changes",
        "pt=20270104/20270109_101500_00001_abcde pt=20270105/20270109_101500_00001_abcde changes"
      })
  void laterDayReplacesAnEarlier(String earlier, String later, String path) {
    assertThat(batches(path, "", later, earlier)).containsExactly(List.of(earlier), List.of(later));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {
        "part-0 part-1 changes/part-*",
        "day=1/000000_0 day=1/000001_0 changes/*/*",
        "2027-01-04-part-0 2027-01-04-part-1 changes/*",
        "20270104-1111-4111-8111-11111111111a 20270105-1111-4111-8111-11111111111a changes/*",
        "2027/01/04/0 2027/01/04/1 changes",
        "part-20270104-00 part-20270104-01 changes",
        "part-2027-01-04-9 part-2027-01-04-10 changes",
        "day=2027-01-04/seen=2026-03-01/a day=2027-01-04/seen=2026-11-20/a changes",
        "2027-01-04/tld=de/seen=2026-03-01/a 2027-01-04/tld=de/seen=2026-11-20/a changes",
        "2027/01/04/seen=2026-03-01/a 2027/01/04/seen=2026-11-20/a changes",
        "seen=2026-03-01/day=2027-01-04/a seen=2026-11-20/day=2027-01-04/a changes",
        "year=2027/bucket=1/a year=2027/bucket=2/a changes",
        "y=2027/m=1/d=4/0 y=2027/m=1/d=4/1 changes",
        "2027-W01/0 2027-W01/1 changes",
        "part-00000-tid-5-2026-1-c000 part-00001-tid-5-2027-1-c000 changes",
        "000003_0 000007_0 changes",
        "links-0.csv links-1.csv changes",
        "x00 x01 changes",
        "xaa xab changes",
        "data_0_2_0.csv.gz data_0_3_0.csv.gz changes",
        "data_0_2_11.csv.gz data_0_1_0.csv.gz changes",
        "links_0_0_0.csv links_0_3_0.csv changes",
        "0000_part_00 0002_part_00 changes",
        "part-00000-tid-81-0b9e4c1a-7d52-4f0e-9a3b-5c6d7e8f9a0b-104233-1-c000.csv part-00001-tid-81-0b9e4c1a-7d52-4f0e-9a3b-5c6d7e8f9a0b-104240-1-c000.csv changes",
        "part-r-00003 part-r-00017 changes",
        "part.0.parquet part.10.parquet changes",
        "0000_part_00 0001_part_00 changes",
        "links-00003-of-00020 links-00011-of-00020 changes",
        "links-000000000002.json links-000000000007.json changes",
        "shard-0-20270104090000.tsv shard-1-20270104090000.tsv changes",
        "part-00000-0b9e4c1a-7d52-4f0e-9a3b-5c6d7e8f9a0b-c000.snappy.parquet part-00007-0b9e4c1a-7d52-4f0e-9a3b-5c6d7e8f9a0b-c001.snappy.parquet changes",
        "00000-12-0b9e4c1a-7d52-4f0e-9a3b-5c6d7e8f9a0b-0-00001.parquet 00001-13-1c8f5d2b-6e43-4a1f-8b2c-4d5e6f7a8b9c-0-00001.parquet changes",
        "0b9e4c1a-7d52-4f0e-9a3b-5c6d7e8f9a0b-0.parquet 1c8f5d2b-6e43-4a1f-8b2c-4d5e6f7a8b9c-3.parquet changes",
        "day=2027-01-04/region=eu-west-1/part-0 day=2027-01-04/region=us-east-1/part-0 changes",
        "data_0.parquet data_1.parquet changes/*.parquet"
      })
  void partsOfOneBatchAddUp(String one, String other, String path) {
    assertThat(batches(path, "", one, other)).containsExactly(List.of(one, other));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {
        "2027-01-04T02-00-00.txt 2027-01-04T14-00-00.txt changes/* changes/* name",
        "2027-01-04T02-part-0 2027-01-04T14-part-0 changes changes name",
        "2027-01/04/a 2027-01/05/a changes/* changes/*/* name",
        "2026/1231/a 2027/0101/a changes changes/*/* name",
        "2027-01-04/09/a 2027-01-04/10/a changes changes/*/* name",
        "crawl=1/day=7/a crawl=2/day=1/a changes changes crawl,day",
        "2026/month=12/a 2027/month=01/a changes changes name",
        "batch=1/pt=20270104/a batch=2/pt=20270105/a changes changes batch",
        "batch_1 batch_2 changes changes name",
        "2027-01-04_09-30 2027-01-04_10-30 changes changes name",
        "night1 night2 changes/night? changes/night? name",
        "04-01-2027.txt 05-01-2027.txt changes changes name",
        "links_04Jan2027 links_05Jan2027 changes changes name",
        "2027-W01 2027-W02 changes/* changes/* name",
        "links-1799020800 links-1799107200 changes/* changes/* name",
        "2027-01-04_0000 2027-01-04_0001 changes changes name",
        "batch=1/expires=2027-06-01/a batch=2/expires=2027-02-01/a changes changes batch",
        "y=2027/m=01/d=04/a y=2027/m=01/d=05/a changes/*/*/* changes/*/*/* y,m,d",
        "crawl_id=CC-MAIN-2027-04/a crawl_id=CC-MAIN-2027-09/a changes changes crawl_id",
        "2027-W01/a 2027-W02/a changes changes name",
        "day=2027-01-04/batch_0 day=2027-01-04/batch_1 changes changes/*/* name",
        "year=2027/mon=01/day=31/a year=2027/mon=02/day=01/a changes changes mon,day",
        "yearmonth=202701/day=31/a yearmonth=202702/day=01/a changes changes yearmonth,day",
        "2027/01/day=31/a 2027/02/day=01/a changes changes/*/* name",
        "2027-W01/day=7/a 2027-W02/day=1/a changes changes name",
        "day7-0.txt day8-0.txt changes changes name",
        "2027-Jan-04.txt 2027-Jan-05.txt changes changes name",
        "links-2027-W01-part0 links-2027-W02-part0 changes changes name",
        "year=2027/doy=004/a year=2027/doy=005/a changes changes year,doy",
        "mon=01/day=31/a mon=02/day=01/a changes changes mon,day",
        "links-270104.txt links-270105.txt changes changes name",
        "fetched_at=1799020800/a fetched_at=1799107200/a changes/* changes/* fetched_at",
        "day=2027-01-04/hour=9/a day=2027-01-04/hour=10/a changes changes day,hour",
        "links-1799020800.txt links-1799107200.txt changes changes name",
        "links-0104.txt links-0105.txt changes changes name",
        "1-4-27.txt 1-5-27.txt changes changes name",
        "part-1799020800 part-1799107200 changes changes name",
        "day=2027-01-04/h=9/a day=2027-01-04/h=10/a changes changes day,h",
        "day=2027-01-04/0900.txt day=2027-01-04/1000.txt changes changes/*/* name",
        "01.csv 02.csv changes changes name",
        "2026_part_1.tsv 2027_part_1.tsv changes changes name",
        "data_27_1_4.tsv data_27_1_5.tsv changes changes name",
        "data_01_04.tsv data_01_05.tsv changes changes name",
        "data_27_01_04.tsv data_27_01_05.tsv changes changes name",
        "3f2a9c1e-7b4d-4e8a-9c21-5d6e7f8a9b0c-090000.tsv 3f2a9c1e-7b4d-4e8a-9c21-5d6e7f8a9b0c-150000.tsv changes changes name",
        "00.csv 01.csv changes changes name",
        "tag=old/a tag=young/a changes changes tag",
        "shard-0-20270104090000.tsv shard-0-20270105090000.tsv changes changes name",
        "part-0-1799020800 part-0-1799107200 changes changes name",
        "chunk-0-0104 chunk-0-0105 changes changes name",
        "bucket-0-20270104T09 bucket-0-20270104T21 changes changes name",
        "links-1799020800-0b9e4c1a-7d52-4f0e-9a3b-5c6d7e8f9a0b links-1799107200-1c8f5d2b-6e43-4a1f-8b2c-4d5e6f7a8b9c changes changes name",
        "day=2027-01-04/try=1/a day=2027-01-04/try=2/a changes changes day,try",
        "old/a young/a changes changes name",
        "n=9/a n=10/a changes changes n"
      })
  void batchesThatAreNoDaysNeedTheOptionThatTheRefusalGives(
      String earlier, String later, String path, String pattern, String keys) {
    String changes = pattern.equals(path) ? "" : "--changes '/data/%s' ".formatted(pattern);
    assertThatThrownBy(() -> batches(path, "", earlier, later))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("give %s--batch-by %s if the later replaces", changes, keys);

    assertThat(batches(pattern, keys, later, earlier))
        .containsExactly(List.of(earlier), List.of(later));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {
        "links-2027-01-04-00000 links-2027-01-04-00001 changes/* day",
        "0999 2027 changes/* none",
        "links_20270104_01_of_02.txt links_20270104_02_of_02.txt changes day",
        "links_20270104_0000_part_00 links_20270104_0001_part_00 changes day",
        "links-2027-01-04-0.txt links-2027-01-04-1.txt changes day",
        "links_20270104_00 links_20270104_01 changes day",
        "day=2027-01-04/ip_version=4/a day=2027-01-04/ip_version=6/a changes day",
        "nofollow=true/a nofollow=false/a changes/*/ none",
        "part-00000-20270104T100001.txt part-00001-20270104T100003.txt changes day",
        "links-1.csv links-2.csv changes none",
        "a b changes none",
        "day=2027-01-04/ip=4/a day=2027-01-04/ip=6/a changes day",
        "region=eu/a region=us/a changes/* none",
        "2027-01-04/eu/a 2027-01-04/us/a changes/2027-01-04/* day",
        "links-2027-01-04.tsv links-2027-01-04-retry.tsv changes day",
        "links-2027-01-04.tsv links-2027-01-04(1).tsv changes day",
        "links.old.tsv links.new.tsv changes none",
        "2027-01-04/part-0 2027-01-04/retry/part-0 changes day",
        "links-0.csv links-7.csv changes none",
        "eu/a us/a changes none",
        "ip_version=4/a ip_version=6/a changes none"
      })
  void partsThatMayBeBatchesNeedTheOptionThatTheRefusalGives(
      String one, String other, String path, String keys) {
    assertThatThrownBy(() -> batches(path, "", one, other))
        .hasMessageContaining("--batch-by %s if", keys);

    assertThat(batches(path, keys, one, other)).containsExactly(List.of(one, other));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {
        "mon/a tue/a changes/*",
        "mon.tsv tue.tsv changes/*.tsv",
        "day=mon/a day=tue/a changes",
        "day=31-12-2026/a day=01-01-2027/a changes",
        "batch=1/expires=2027-06-01/a batch=1/expires=2027-02-01/a changes",
        "2027/Jan/day=31/a 2027/Feb/day=01/a changes",
        "12-31-26.txt 1-1-27.txt changes",
        "day=1/a late changes",
        "site=2/day=1/a site=1/day=2/a changes",
        "run=2027-01-09/day=2027-01-04/a run=2027-01-08/day=2027-01-05/a changes",
        "day=4/part-20270104 day=4/part-20270105 changes"
      })
  void changesWhoseOrderIsNotClearAreRefused(String one, String other, String path) {
    assertThatThrownBy(() -> batches(path, "", one, other))
        .hasMessageContaining("its own --changes");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      d=31-12-2026/a | d=01-01-2027/a | d | its own --changes
      month=jan/a | month=feb/a | month | its own --changes
      v=1.10/a | v=2.9/a | v | its own --changes
      n=1/a | n=__HIVE_DEFAULT_PARTITION__/a | n | its own --changes
      n=1/a | late | n | no directory n=VALUE
      day=1/hour=23/a | day=2/hour=1/a | hour | --batch-by day,hour
      year=2026/month=12/a | year=2027/month=1/a | month | --batch-by year,month
      """)
  void keyThatGivesNoOrderIsRefused(String one, String other, String keys, String advice) {
    assertThatThrownBy(() -> batches("changes", keys, one, other)).hasMessageContaining(advice);
  }

  @Test
  void otherKeysDivideOneBatch() {
    String[] files = {"day=1/run=10/a", "day=2/run=9/a", "day=3/run=10/a"};

    assertThat(batches("changes", "run", files))
        .containsExactly(List.of(files[1]), List.of(files[0], files[2]));
  }

  @Test
  void timesAreOrderedAcrossZones() {
    String earlier = "at=2027-01-04T10%3A00%3A00+02%3A00/a";
    String later = "at=2027-01-04T09%3A00%3A00Z/a";

    assertThat(batches("changes", "at", later, earlier))
        .containsExactly(List.of(earlier), List.of(later));
  }

  @Test
  void partsOfTheOnlyNightAreNoBatches() {
    assertThat(batches("changes", "name", "night1/part-0", "night1/part-1")).hasSize(1);
  }

  private static List<List<String>> batches(String path, String keys, String... files) {
    List<Split> splits =
        Stream.of(files).map(file -> new Split(ROOT + file, 0, 1, 1, "", List.of())).toList();
    return ChangeBatches.of("/data/" + path, Optional.of(keys).filter(_ -> !keys.isEmpty()), splits)
        .batches()
        .stream()
        .map(batch -> batch.stream().map(each -> each.location().substring(ROOT.length())).toList())
        .toList();
  }
}
