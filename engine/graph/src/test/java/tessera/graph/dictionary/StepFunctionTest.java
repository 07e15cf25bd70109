package tessera.graph.dictionary;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tessera.core.input.LocalFiles;
import tessera.formats.Storage;

class StepFunctionTest {
  @AutoClose
  private final LocalFiles files =
      new LocalFiles(Storage.localDisk(Path.of(System.getProperty("java.io.tmpdir"))));

  @Test
  void breakpointsThatFindNoRoomOnTheHeapAreReadFromAFile() {
    int heapBytes = 200_000;
    Random random = new Random(1);
    int[] values = new int[100_000];
    StepFunction.Part part = new StepFunction.Part();
    for (int number = 1; number < values.length; number++) {
      values[number] = values[number - 1] + random.nextInt(3) - 1;
      part.add(number, values[number]);
    }
    StepFunction function = new StepFunction(values.length, files.create(), heapBytes);

    function.add(ByteBuffer.wrap(part.encoded()), 0);
    function.finish();

    assertThat(files.heapBytes()).isBetween(heapBytes / 4L, heapBytes / 3L);
    assertThat(IntStream.range(0, values.length).map(function::at).toArray()).isEqualTo(values);
  }
}
