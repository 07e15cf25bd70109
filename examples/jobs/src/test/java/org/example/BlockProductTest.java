package org.example;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tessera.testkit.JobTester;
import tessera.testkit.TesseraExtension;

@ExtendWith(TesseraExtension.class)
class BlockProductTest {
  private static final int SIZE = 216;
  private static final int SIDE = 72;

  @Test
  void blocksAreThoseOfTheDefinitionThroughCrashes(JobTester tester) {
    List<String> expected = new ArrayList<>();
    for (int i = 0; i < SIZE / SIDE; i++) {
      for (int j = 0; j < SIZE / SIDE; j++) {
        expected.add(i + " " + j + " " + BlockProduct.checksum(byDefinition(i, j)));
      }
    }
    String[] options = {"--size", "" + SIZE, "--block", "" + SIDE, "--seed", "5"};

    assertThat(tester.crashRuns(3).run(BlockProduct::new, options).lines())
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  private static double[][] byDefinition(long i, long j) {
    double[][] block = new double[SIDE][SIDE];
    for (int row = 0; row < SIDE; row++) {
      for (int column = 0; column < SIDE; column++) {
        for (int k = 0; k < SIZE; k++) {
          block[row][column] +=
              BlockProduct.element(10, i * SIDE + row, k)
                  * BlockProduct.element(11, k, j * SIDE + column);
        }
      }
    }
    return block;
  }
}
