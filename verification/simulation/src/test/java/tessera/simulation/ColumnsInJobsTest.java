package tessera.simulation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tessera.graph.GraphInput;

/** The bundled jobs that read a kept graph's columns. */
class ColumnsInJobsTest {
  private final KeptGraphs graphs = new KeptGraphs(1);

  @AfterEach
  void close() {
    graphs.close();
  }

  private void keep(String links, String values) {
    graphs.write("edges", links);
    graphs.write("values", values);
    graphs.run("import --input edges --keep web");
    graphs.run("load --graph web --input values --columns id,x");
  }

  @Test
  void topBreaksTiesByIdAndPutsNanLast() {
    double[] values = {Double.NaN, 0.0, -0.0, -1.5, 1, Math.nextUp(1.0), Double.NEGATIVE_INFINITY};
    List<Integer> ids = IntStream.range(-350, 350).boxed().toList();
    keep(
        ids.stream().map(id -> id + " 0\n").collect(joining()),
        ids.stream().map(id -> id + " " + values[Math.floorMod(id, 7)] + "\n").collect(joining()));

    for (int sign : new int[] {-1, 1}) {
      for (int count : new int[] {1, 100, 333, 650, 701}) {
        Comparator<Integer> order =
            Comparator.comparingDouble(id -> sign * values[Math.floorMod(id, 7)] + 0.0);
        assertThat(
                graphs.outputOf(
                    "export --graph web --columns x --top "
                        + count
                        + (sign > 0 ? " --ascending" : "")))
            .containsOnlyKeys(
                ids.stream().sorted(order).limit(count).map(String::valueOf).toList());
      }
    }
  }

  @Test
  void aSetsColumnHasTheSameNameWhateverOtherSetsThereAre() {
    keep("1 2\n", "1 0\n");
    graphs.write("two", "a-b 1 1\na_b 2 1\n");
    graphs.write("one", "a_b 1 1\n");

    graphs.run("pagerank --graph web --seeds two --into t --iterations 0");
    assertThat(graphs.export("t_a_x2D_b,t_a_b")).containsEntry("1", "1.0 0.0");
    graphs.run("pagerank --graph web --seeds one --into t --iterations 0");
    assertThat(graphs.export("t_a_b")).containsEntry("1", "1.0");
  }

  @Test
  void noColumnMayHaveANameThatFormulasWouldHide() {
    assertThatThrownBy(
            () -> GraphInput.kept("web", GraphInput.Use.VERTICES).into(List.of("out_degree")))
        .hasMessageContaining("has a meaning in formulas");
  }

  @Test
  void backlinksAreOrderedByAColumnAndRanksStartFromOne() {
    keep("1 4\n2 4\n3 4\n4 1\n4 1\n4 2\n4 3\n", "1 0.25\n2 0.125\n3 0.5\n4 0.125\n");

    assertThat(graphs.outputOf("inlinks --graph web --order-by-column x"))
        .containsEntry("4", "3 1 2");
    assertThat(graphs.outputOf("pagerank --graph web --start-column x --iterations 1 --damping 1"))
        .isEqualTo(Map.of("1", "0.0625", "2", "0.03125", "3", "0.03125", "4", "0.875"));
  }
}
