package tessera.core.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Merge;
import tessera.core.step.Snapshot;

class BuiltTablesTest {
  @Test
  void aCheckpointBeforeTheKeysAreKnownSavesTheRestoredSegmentsAgain() throws IOException {
    FakeWorkers workers =
        new FakeWorkers(
            1, tables -> tables.longs("table", FakeWorkers.denseKeys(tables), Merge.sum()));
    var input =
        (BuiltInput)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {BuiltInput.class}, (_, _, _) -> null);
    BuiltTables built = new BuiltTables(workers.job.allTables(), List.of(input));
    built.hold(0, 2, new ByteArrayInputStream(new byte[] {1, 2}));
    built.hold(0, 2, new ByteArrayInputStream(new byte[] {3}));

    List<String> saved = new ArrayList<>();
    for (Snapshot snapshot : built.snapshots(0, 2)) {
      var out = new ByteArrayOutputStream();
      snapshot.content().writeTo(out);
      saved.add(snapshot.dropsOldest() + " " + Arrays.toString(out.toByteArray()));
    }
    assertThat(saved).containsExactly(Integer.MAX_VALUE + " [1, 2]", "0 [3]");
  }
}
