import tessera.api.Job;
import tessera.api.LongAggregate;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.PublishedInput;
import tessera.api.Tables;

/**
 * Reads the published table "editions", notes what it found there, and writes the next edition.
 * Every row names its edition, so a mixture of versions shows in any two rows. The rows and the
 * checksum are those of checker/references/editions.py.
 */
public final class Edition implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    long edition = options.integer("--edition", 1, Integer.MAX_VALUE);
    var earlier =
        PublishedInput.declare(tables, "earlier", "editions", PublishedInput.Mode.OPTIONAL);
    LongAggregate rows = tables.longAggregate("rows", Merge.sum());
    LongAggregate checksum = tables.longAggregate("checksum", Merge.sum());
    LongAggregate least = tables.longAggregate("least", Merge.min());
    LongAggregate greatest = tables.longAggregate("greatest", Merge.max());
    Output output = tables.output();

    var read =
        tables.kernel(
            "read",
            partition ->
                partition
                    .of(earlier)
                    .forEach(
                        row -> {
                          long key = row.getLong(0);
                          partition.update(rows, 1);
                          partition.update(checksum, (key + 1) * (key + row.getLong(1) + 1));
                          partition.update(least, row.getLong(2));
                          partition.update(greatest, row.getLong(2));
                        }));
    var write =
        tables.kernel(
            "write",
            partition -> {
              Output.Lines lines = partition.of(output);
              for (long key = partition.index();
                  key < 5000 + edition % 7;
                  key += partition.count()) {
                lines.add(key).add((key * 7919 + edition * 104729) % 1000003).add(edition);
                lines.endLine();
              }
            });

    return controller -> {
      controller.round(read);
      controller.note(
          "read %d %d %d %d"
              .formatted(
                  controller.get(rows),
                  controller.get(checksum),
                  controller.get(least),
                  controller.get(greatest)));
      controller.pass(write);
    };
  }
}
