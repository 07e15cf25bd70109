package tessera.core.saved;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.TreeMap;
import tessera.api.Input;
import tessera.core.input.LocalFiles;
import tessera.core.job.Declarations;
import tessera.core.kernel.KernelInput;
import tessera.core.spi.FileStore;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.upgrade.EarlierLoad;
import tessera.protocol.Placement;

/**
 * How one input table is saved, and loaded from what was saved. What it writes is a stored format,
 * which every later release must read.
 */
public interface SavedForm {
  /** Knows the forms of some kinds of input. A library lists it as a service. */
  interface Provider {
    Optional<SavedForm> formOf(Input<?> handle, Declarations job);
  }

  /** In the driver or on a worker. Its local files are deleted once the parts are written. */
  Parser parser(FileStore files, LocalFiles localFiles);

  /** An empty table, which reads nothing but these parts, and those only once it is loaded. */
  KernelInput table(Parts parts, LocalFiles localFiles);

  /** Reads the job's own files, in one epoch. */
  interface Parser {
    /** The table that does so. */
    KernelInput table();

    /**
     * In the driver: loads {@link #table}.
     *
     * @param earlier if present, the input must come out as it did then, with every key in the same
     *     partition, or be refused as changed
     */
    Parsed parse(Steps steps, Optional<EarlierLoad> earlier) throws IOException;

    /** A worker's part in a step that {@link #parse} runs. */
    default Step step(Placement placement, int worker, byte[] common, byte[] own)
        throws IOException {
      return table().step(placement, worker, common, own);
    }

    /** On a worker, after those steps. */
    Writer writer(Placement placement, int worker, byte[] description);
  }

  /** See {@link tessera.core.step.SavedInput}. */
  record Parsed(Map<String, Long> counts, byte[] description) {}

  /** Writes the parts of a worker's partitions, on several threads at once. */
  @FunctionalInterface
  interface Writer {
    /** Returns the part's summary, which is recorded and so should be small. */
    byte[] write(int partition, TaskThread thread, OutputStream part) throws IOException;
  }

  /** The forms of a job's inputs, by index. A published table has none: it is in the store. */
  static Map<Integer, SavedForm> allOf(Declarations job) {
    List<Provider> providers =
        ServiceLoader.load(Provider.class, Provider.class.getClassLoader()).stream()
            .map(ServiceLoader.Provider::get)
            .toList();
    Map<Integer, SavedForm> forms = new TreeMap<>();
    for (Input<?> handle : job.allInputs()) {
      providers.forEach(
          each -> each.formOf(handle, job).ifPresent(form -> forms.put(handle.index(), form)));
    }
    return forms;
  }
}
