package tessera.formats.lake;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.core.input.TablePart;

/** Describes the files of one snapshot, and holds only once what several have in common. */
final class SharedParts {
  private final String table;
  private final String label;
  private final List<TablePart.Column> columns;
  private final Interner<Map<String, Optional<String>>> partitions = Interners.newStrongInterner();
  private final Interner<TablePart.Deletes> deletes = Interners.newStrongInterner();

  SharedParts(long snapshot, String table, List<TablePart.Column> columns) {
    this.table = table;
    label = "snapshot %d of %s".formatted(snapshot, table);
    this.columns = columns;
  }

  TablePart of(Map<String, Optional<String>> partition, List<TablePart.Deletes> own) {
    return new TablePart(
        table,
        label,
        columns,
        partitions.intern(partition),
        own.isEmpty() ? List.of() : own.stream().map(deletes::intern).toList());
  }
}
