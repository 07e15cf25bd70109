package tessera.core.saved;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import tessera.api.Input;
import tessera.core.input.LocalFiles;
import tessera.core.job.Declarations;
import tessera.core.kernel.InputProvider;
import tessera.core.kernel.KernelInput;
import tessera.core.spi.Environment;
import tessera.core.spi.FileStore;
import tessera.core.spi.InputRules;
import tessera.core.step.InputTable.Loaded;
import tessera.core.step.SavedInput;
import tessera.core.step.Steps;
import tessera.core.upgrade.DigestedFiles;
import tessera.core.upgrade.EarlierInput;
import tessera.core.upgrade.EarlierLoad;
import tessera.core.upgrade.EarlierStore;
import tessera.protocol.EpochPlan;
import tessera.protocol.Wire;

/**
 * Which of a job's inputs are saved, and the tables that read them. The driver and each executor
 * have one. The methods that take {@link Steps} are the driver's.
 */
public final class InputSaving {
  final Declarations job;
  final Environment environment;
  final Map<Integer, SavedForm> forms;
  final Map<Integer, Parts> parts = new TreeMap<>();

  /** Only a job that serves saves anything. */
  public InputSaving(Declarations job, EpochPlan plan, Environment environment) {
    this.job = job;
    this.environment = environment;
    forms = plan.savesInput() ? SavedForm.allOf(job) : Map.of();
    forms.keySet().forEach(input -> parts.put(input, new Parts()));
  }

  public boolean savesAny() {
    return !forms.isEmpty();
  }

  public boolean saves(int input) {
    return forms.containsKey(input);
  }

  /** All of the job's input tables, as yet empty, in the order declared. */
  public List<KernelInput> tables(FileStore files, LocalFiles localFiles) {
    List<KernelInput> tables = new ArrayList<>();
    for (Input<?> handle : job.allInputs()) {
      SavedForm form = forms.get(handle.index());
      tables.add(
          form == null
              ? InputProvider.openTable(handle, job, environment.withFiles(files), localFiles)
              : form.table(partsOf(handle.index()), localFiles));
      tables.getLast().follow(tables.subList(0, handle.index()));
    }
    return tables;
  }

  /** Has workers parse the job's files and write their parts. */
  public List<SavedInput> parse(FileStore files, Steps steps) throws IOException {
    return parse(files, steps, _ -> Optional.empty());
  }

  /**
   * The same, for a job whose checkpoint an earlier release made on those files.
   *
   * @param earlier an encoded {@link EarlierInput}
   * @param record may be given one to keep in its place
   */
  public List<SavedInput> convert(
      FileStore files, Steps steps, byte[] earlier, Consumer<byte[]> record) throws IOException {
    Steps digesting = steps.wrapping(_ -> new SavingCommand.Digest().encode());
    DigestedFiles known = new DigestedFiles(EarlierInput.decode(earlier), job, files, digesting);
    List<SavedInput> saved = parse(files, steps, input -> Optional.of(known.loadOf(input)));
    known.requireKnownNames(record);
    return saved;
  }

  private List<SavedInput> parse(
      FileStore files, Steps steps, IntFunction<Optional<EarlierLoad>> earlier) throws IOException {
    List<SavedInput> saved = new ArrayList<>();
    for (Map.Entry<Integer, SavedForm> form : forms.entrySet()) {
      saved.add(parse(form.getKey(), form.getValue(), earlier.apply(form.getKey()), files, steps));
    }
    return saved;
  }

  private SavedInput parse(
      int input, SavedForm form, Optional<EarlierLoad> earlier, FileStore files, Steps steps)
      throws IOException {
    InputRules rules = earlier.map(EarlierLoad::rules).orElse(InputRules.CURRENT);
    SavedForm.Parsed parsed;
    try (LocalFiles localFiles = new LocalFiles(environment.disk())) {
      parsed =
          form.parser(EarlierStore.under(rules, files), localFiles)
              .parse(
                  steps.wrapping(
                      command -> new SavingCommand.Parse(input, rules, command).encode()),
                  earlier);
    }
    byte[] report =
        steps.run(new SavingCommand.Write(input, parsed.description()).encode(), Map.of());
    var written = new TreeMap<>(Wire.decode(SavingCommand.Written.class, report).parts());
    return new SavedInput(
        input, parsed.counts(), parsed.description(), List.copyOf(written.values()));
  }

  /** Lets the tables be loaded, once owners have written or fetched their parts. */
  public void open(List<SavedInput> saved, Steps steps) {
    if (savesAny()) {
      steps.run(new SavingCommand.Open(saved).encode(), Map.of());
    }
    Parts.Source none =
        (_, _, _) -> {
          throw new IllegalStateException("the driver reads no saved input");
        };
    saved.forEach(each -> partsOf(each.input()).open(each, steps.placement(), none));
  }

  /** What is to be recorded of the first load of a table from its parts. */
  public Loaded withCountsOfParsing(int input, Loaded loaded) {
    Map<String, Long> counts = new LinkedHashMap<>(loaded.counts());
    counts.putAll(partsOf(input).saved().counts());
    return new Loaded(counts, loaded.layout(), loaded.sizes());
  }

  Parts partsOf(int input) {
    return Objects.requireNonNull(parts.get(input), "the job does not save this input");
  }
}
