package tessera.graph.serving;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.api.BadInputException;
import tessera.core.input.LocalFiles;
import tessera.core.input.Scan;
import tessera.core.input.Split;
import tessera.core.job.Declarations;
import tessera.core.kernel.KernelInput;
import tessera.core.saved.Parts;
import tessera.core.saved.SavedForm;
import tessera.core.spi.FileStore;
import tessera.core.stage.OwnedSplits;
import tessera.core.step.InputTable.Loaded;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.upgrade.EarlierLoad;
import tessera.formats.Storage;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.graph.GraphInput;
import tessera.graph.VertexValues;
import tessera.graph.input.ListedIds;
import tessera.graph.serving.SavedValues.Section;
import tessera.graph.serving.SavedValues.Sections;
import tessera.graph.serving.SavedValues.Spelling;
import tessera.graph.values.ValueTable;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * A table of values is read with the ids of whichever graph a kernel chooses, and only a graph's
 * files show whether its ids are text. So each partition's share is saved in every {@link Spelling}
 * that the job's graphs may have. One in which it cannot be read is saved as its error.
 */
final class ValueForm implements SavedForm {
  private final VertexValues values;
  private final Declarations job;

  ValueForm(VertexValues values, Declarations job) {
    this.values = values;
    this.job = job;
  }

  @Override
  public KernelInput table(Parts parts, LocalFiles localFiles) {
    return new ValueTable(values, new SavedValues(parts), localFiles);
  }

  @Override
  public Parser parser(FileStore files, LocalFiles localFiles) {
    return new ValueParser(files, localFiles);
  }

  private final class ValueParser implements Parser {
    private final FileStore store;
    private final EdgeReader reader;
    private final ValueTable table;

    ValueParser(FileStore store, LocalFiles localFiles) {
      this.store = store;
      reader = Storage.links(store);
      // The layout of an earlier release has each split once.
      table =
          store.rules().isEarlier()
              ? new ValueTable(values, reader, localFiles)
              : new ValueTable(values, job, store, localFiles);
    }

    @Override
    public KernelInput table() {
      return table;
    }

    @Override
    public Parsed parse(Steps steps, Optional<EarlierLoad> earlier) throws IOException {
      table.load(steps, earlier.isPresent() ? recognise(earlier.get()) : Optional.empty());
      return new Parsed(Map.of(), new byte[0]);
    }

    private Optional<Loaded> recognise(EarlierLoad earlier) throws IOException {
      OwnedSplits.Layout layout =
          earlier.ownedSplits().orElseThrow(() -> Scan.changed(values.location()));
      Scan.Fingerprint now =
          earlier.recognise(
              bytes -> List.of(reader.split(values.location(), bytes)),
              layout.fingerprint(),
              values.location(),
              /* namesMatter= */ true);
      return earlier.withLayout(new OwnedSplits.Layout(now, layout.partitions(), new byte[0]));
    }

    @Override
    public Writer writer(Placement placement, int worker, byte[] description) {
      return this::write;
    }

    private byte[] write(int partition, TaskThread thread, OutputStream part) throws IOException {
      List<Split> splits = table.splitsOf(partition);
      List<Section> sections = new ArrayList<>();
      for (Columns columns : splits.isEmpty() ? List.<Columns>of() : ValueTable.columnsOf(values)) {
        sections.add(write(Spelling.ofNumbers(columns), columns, partition, splits, thread, part));
        for (GraphInput graph : ValueTable.graphsOf(job)) {
          List<Split> read =
              columns == Columns.VALUES
                  ? splits
                  : splits.stream().map(new ListedIds(graph, store)::withSyntax).toList();
          Spelling text = Spelling.ofText(columns, read.getFirst());
          if (sections.stream().noneMatch(each -> each.spelling().equals(text))) {
            sections.add(write(text, columns, partition, read, thread, part));
          }
        }
      }
      if (!splits.isEmpty() && sections.stream().allMatch(each -> each.error().isPresent())) {
        throw new BadInputException(sections.getLast().error().orElseThrow());
      }
      return Wire.encode(Sections.class, new Sections(sections));
    }

    private Section write(
        Spelling spelling,
        Columns columns,
        int partition,
        List<Split> splits,
        TaskThread thread,
        OutputStream part)
        throws IOException {
      var writer = new SavedValues.Writer(spelling, part, thread);
      List<Integer> checksums = new ArrayList<>();
      for (Split split : splits) {
        try {
          checksums.add(writer.add(reader, split, columns));
        } catch (BadInputException e) {
          ValueTable.requireOfContent(e, split, store);
          return writer.finish(Optional.of(String.valueOf(e.getMessage())));
        }
      }
      table.verify(partition, checksums);
      return writer.finish(Optional.empty());
    }
  }
}
