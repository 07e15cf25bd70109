package tessera.core.job;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collector;
import java.util.stream.Stream;
import tessera.api.Aggregate;
import tessera.api.BadInputException;
import tessera.api.Broadcast;
import tessera.api.Codec;
import tessera.api.Column;
import tessera.api.Derived;
import tessera.api.DoubleAggregate;
import tessera.api.DoubleTable;
import tessera.api.FloatRows;
import tessera.api.Input;
import tessera.api.IntRows;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.KeyHash;
import tessera.api.Keys;
import tessera.api.Lifetime;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.Mailbox;
import tessera.api.Merge;
import tessera.api.ObjectTable;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.PublishedInput;
import tessera.api.Records;
import tessera.api.Replica;
import tessera.api.Row;
import tessera.api.RowTable;
import tessera.api.Service;
import tessera.api.Shared;
import tessera.api.State;
import tessera.api.Table;
import tessera.api.Tables;
import tessera.api.VectorTable;

/** What a job's {@link Job#declare} is handed. It numbers each handle within its kind. */
final class Declarer implements Tables {
  private final List<Table> tables = new ArrayList<>();
  private final List<Input<?>> inputs = new ArrayList<>();
  private final List<LongAggregate> longAggregates = new ArrayList<>();
  private final List<DoubleAggregate> doubleAggregates = new ArrayList<>();
  private final List<Aggregate<?>> aggregates = new ArrayList<>();
  private final List<Shared<?>> shared = new ArrayList<>();
  private final List<Broadcast<?>> broadcasts = new ArrayList<>();
  private final List<Replica<?>> replicas = new ArrayList<>();
  private final List<Derived<?>> derived = new ArrayList<>();
  private final List<Kernel<?>> kernels = new ArrayList<>();
  private final List<Service<?, ?>> services = new ArrayList<>();

  /** The main output comes first, even if the job declared only others. */
  private final List<Output> outputs = new ArrayList<>();

  private Optional<Declarations.Published> published = Optional.empty();

  private final Options options;
  private final Set<String> names = new HashSet<>();
  private final Schemas saved;
  private boolean closed;

  Declarer(Options options) {
    this(options, Schemas.NONE);
  }

  /** Handles get codecs that keep the order of what was saved. */
  Declarer(Options options, Schemas saved) {
    this.options = options;
    this.saved = saved;
  }

  /**
   * Runs the declarations, and then refuses any more: every node must have the same handles,
   * whichever kernels it has run.
   */
  Declarations declare(Job job) {
    Program program = job.declare(this, options);
    Optional<Declarations.Keeping> keeping = keeping();
    if (keeping.flatMap(Declarations.Keeping::lines).isEmpty()
        && published.isEmpty()
        && !outputs.isEmpty()) {
      // Only now is it known that the lines have nowhere else to go.
      var _ = options.location("--output");
    }
    closed = true;
    if (published.isPresent() && !services.isEmpty()) {
      throw new BadInputException(
          "--publish is for jobs that end by themselves, and this one serves");
    }
    return new Declarations(
        program,
        tables,
        inputs,
        longAggregates,
        doubleAggregates,
        aggregates,
        shared,
        broadcasts,
        kernels,
        services,
        outputs,
        Stream.of(
                broadcasts.stream().map(Broadcast::name),
                replicas.stream().map(Replica::name),
                derived.stream().map(Derived::name))
            .flatMap(names -> names)
            .toList(),
        published,
        keeping,
        inputs.stream().anyMatch(Records.class::isInstance)
            && options instanceof Arguments given
            && given.takes("--comment", "#"));
  }

  private Optional<Declarations.Keeping> keeping() {
    List<Input<?>> kept = inputs.stream().filter(input -> input.kept().writes()).toList();
    if (!services.isEmpty()
        && (!kept.isEmpty()
            || inputs.stream().anyMatch(input -> !input.kept().columns().isEmpty()))) {
      throw new BadInputException(
          "columns are for jobs that end by themselves, and this one serves");
    } else if (kept.size() > 1) {
      throw new BadInputException(
          "--into is for jobs that read one graph, and this one would save to both %s and %s"
              .formatted(kept.getFirst().name(), kept.getLast().name()));
    } else if (kept.isEmpty() || kept.getFirst().kept().into().isEmpty()) {
      return kept.stream()
          .findFirst()
          .map(input -> new Declarations.Keeping(input, Optional.empty()));
    } else if (outputs.isEmpty()
        || outputs.getFirst().format() == Output.Format.BINARY
        || outputs.getFirst().columns().stream()
            .skip(1)
            .anyMatch(each -> each.list() || each.type() == Column.Type.TEXT)) {
      throw new BadInputException(
          "--into is for jobs whose lines are an id and some numbers, and this one's are not");
    }
    return Optional.of(
        new Declarations.Keeping(
            kept.getFirst(), Optional.of(longAggregate("kept_lines", Merge.sum()))));
  }

  @Override
  public LongTable longs(String name, Keys keys, Merge.OfLongs merge, Lifetime lifetime) {
    return add(tables, name, new LongTable(tables.size(), name, keys, merge, lifetime));
  }

  @Override
  public DoubleTable doubles(String name, Keys keys, Merge.OfDoubles merge, Lifetime lifetime) {
    return add(tables, name, new DoubleTable(tables.size(), name, keys, merge, lifetime));
  }

  @Override
  public VectorTable vectors(
      String name, Keys keys, int length, Merge.OfDoubles merge, Lifetime lifetime) {
    return addRows(new VectorTable(tables.size(), name, keys, length, merge, lifetime));
  }

  @Override
  public FloatRows floatRows(
      String name, Keys keys, int length, Merge.OfDoubles merge, Lifetime lifetime) {
    return addRows(new FloatRows(tables.size(), name, keys, length, merge, lifetime));
  }

  @Override
  public IntRows intRows(String name, Keys keys, int length, Merge.Basic merge, Lifetime lifetime) {
    return addRows(new IntRows(tables.size(), name, keys, length, merge, lifetime));
  }

  private <T extends RowTable<?>> T addRows(T table) {
    if (table.length() < 1) {
      throw new IllegalArgumentException(
          "table " + table.name() + " needs vectors of at least 1 element");
    }
    return add(tables, table.name(), table);
  }

  @Override
  public <T> State<T> state(String name, Codec<T> codec, Function<Partition, T> initial) {
    Codec<T> kept = saved.applyTo(Schemas.valuesOf(name), codec);
    return add(tables, name, new State<>(tables.size(), name, kept, initial));
  }

  @Override
  public <K, V> ObjectTable<K, V> objects(
      String name,
      Codec<K> keyCodec,
      Codec<V> valueCodec,
      ToLongFunction<K> placement,
      Partitioner partitioner,
      BinaryOperator<V> merge,
      Lifetime lifetime) {
    Codec<K> keys = saved.applyTo(Schemas.keysOf(name), keyCodec);
    Codec<V> values = saved.applyTo(Schemas.valuesOf(name), valueCodec);
    ToLongFunction<K> place =
        placement.equals(new KeyHash<>(keyCodec)) ? new KeyHash<>(keys) : placement;
    return add(
        tables,
        name,
        new ObjectTable<>(tables.size(), name, keys, values, place, partitioner, merge, lifetime));
  }

  @Override
  public <V> ObjectTable<Long, V> objects(
      String name, Keys keys, Codec<V> valueCodec, BinaryOperator<V> merge, Lifetime lifetime) {
    Codec<V> values = saved.applyTo(Schemas.valuesOf(name), valueCodec);
    return add(
        tables,
        name,
        new ObjectTable<>(
            tables.size(), name, Codec.LONG, values, Long::longValue, keys, merge, lifetime));
  }

  @Override
  public Mailbox mailbox(String name, Keys keys, int width, Lifetime lifetime) {
    return add(tables, name, new Mailbox(tables.size(), name, keys, width, lifetime));
  }

  @Override
  public <I extends Input<?>> I input(IntFunction<I> handle) {
    I input = handle.apply(inputs.size());
    return add(inputs, input.name(), input);
  }

  @Override
  public LongAggregate longAggregate(String name, Merge.OfLongs merge) {
    return add(longAggregates, name, new LongAggregate(longAggregates.size(), name, merge));
  }

  @Override
  public DoubleAggregate doubleAggregate(String name, Merge.OfDoubles merge) {
    return add(doubleAggregates, name, new DoubleAggregate(doubleAggregates.size(), name, merge));
  }

  @Override
  public <T> Aggregate<T> aggregate(String name, Codec<T> codec, BinaryOperator<T> merge) {
    Codec<T> kept = saved.applyTo(Schemas.aggregate(aggregates.size()), codec);
    return add(aggregates, name, new Aggregate<>(aggregates.size(), name, kept, merge));
  }

  @Override
  public <T> Shared<T> shared(String name, Codec<T> codec) {
    Codec<T> kept = saved.applyTo(Schemas.shared(shared.size()), codec);
    return add(shared, name, new Shared<>(shared.size(), name, kept));
  }

  @Override
  public <R, T> Broadcast<T> broadcast(
      String name, Records<R> records, Collector<? super R, ?, T> collector) {
    return add(broadcasts, name, new Broadcast<>(broadcasts.size(), name, records, collector));
  }

  @Override
  public <T> Broadcast<T> broadcast(
      String name, PublishedInput table, Collector<? super Row, ?, T> collector) {
    return add(broadcasts, name, new Broadcast<>(broadcasts.size(), name, table, collector));
  }

  @Override
  public <K, V, T> Replica<T> replicated(
      String name, ObjectTable<K, V> table, Function<Map<K, V>, T> build) {
    return add(replicas, name, new Replica<>(replicas.size(), name, table, build));
  }

  @Override
  public <T> Derived<T> derived(String name, Function<Partition, T> build) {
    return add(derived, name, new Derived<>(derived.size(), name, build));
  }

  @Override
  public <A> Kernel<A> kernel(String name, Codec<A> argument, Kernel.Body<A> body) {
    Codec<A> kept = saved.applyTo(Schemas.argumentOf(name), argument);
    return add(kernels, name, new Kernel<>(kernels.size(), name, kept, body));
  }

  @Override
  public <Q, R> Service<Q, R> service(
      String name,
      Codec<Q> requestCodec,
      Codec<R> replyCodec,
      ToLongFunction<Q> placement,
      Partitioner partitioner,
      Service.Handler<Q, R> handler) {
    return add(
        services,
        name,
        new Service<>(
            services.size(), name, requestCodec, replyCodec, placement, partitioner, handler));
  }

  @Override
  public Output output() {
    if (outputs.isEmpty()) {
      openOutput();
      options.describe(
          "--publish",
          "Also keeps the result in the cluster, as a table of this name. Then --output is optional.");
      Optional<String> table =
          options.optionalText("--publish").map(PublishedInput::requireValidName);
      Publishing.declare(options, table.isPresent());
      published =
          table.map(
              name ->
                  new Declarations.Published(name, longAggregate("published_rows", Merge.sum())));
      outputs.add(
          new Output(
              options.optionalLocation("--output").orElse(""),
              options.flag("--overwrite"),
              Output.Format.from(options),
              Output.Compression.from(options)));
    }
    return outputs.getFirst();
  }

  private void openOutput() {
    checkOpen("the output");
    options.describe("--output", "The directory for the result.");
    options.describe("--overwrite", "Replaces an earlier job's output, once this one is whole.");
  }

  @Override
  public Output binaryOutput() {
    openOutput();
    if (!outputs.isEmpty()) {
      throw new IllegalArgumentException("a binary output must be declared before any other");
    }
    outputs.add(
        new Output(
            options.location("--output"), options.flag("--overwrite"), Output.Format.BINARY));
    return outputs.getFirst();
  }

  @Override
  public Output output(List<Column> columns) {
    checkOpen("the output");
    if (!output().columns().isEmpty()) {
      throw new IllegalArgumentException("the columns of the main output are declared twice");
    }
    outputs.set(0, outputOf(0, "", columns));
    return outputs.getFirst();
  }

  @Override
  public Output output(String name, List<Column> columns) {
    if (!name.matches("[a-z][a-z0-9_]{0,63}") || name.equals("part")) {
      throw new IllegalArgumentException(
          "an output's name is lower-case letters, digits and underscores, and not \"part\"; found \""
              + name
              + "\"");
    }
    requireDirectoryFor(name);
    // Apart from the names of tables, since an output is often named after one.
    return add(outputs, name + " (an output)", outputOf(outputs.size(), name, columns));
  }

  @Override
  public Output file(String fileName) {
    if (!fileName.matches("[A-Za-z0-9]\\w*(\\.\\w+)+")) {
      throw new IllegalArgumentException(
          "a file's name is letters, digits and underscores, with an extension; found \""
              + fileName
              + "\"");
    }
    requireDirectoryFor(fileName);
    Output main = output();
    return add(
        outputs,
        fileName + " (an output)",
        new Output(
            main.location(),
            main.overwrite(),
            Output.Format.BINARY,
            Output.Compression.NONE,
            outputs.size(),
            fileName,
            List.of()));
  }

  private void requireDirectoryFor(String name) {
    if (output().location().isEmpty()) {
      throw new BadInputException("this job needs the option --output, for its output " + name);
    }
  }

  private Output outputOf(int index, String name, List<Column> columns) {
    if (columns.stream().map(column -> column.name().toLowerCase(Locale.ROOT)).distinct().count()
        < columns.size()) {
      throw new IllegalArgumentException("two of the columns " + columns + " have the same name");
    }
    if (columns.reversed().stream().skip(1).anyMatch(Column::list)) {
      throw new IllegalArgumentException(
          "only the last of the columns " + columns + " may be a list");
    }
    Output main = output();
    return new Output(
        main.location(), main.overwrite(), main.format(), main.compression(), index, name, columns);
  }

  private <T> T add(List<? super T> kind, String name, T handle) {
    checkOpen(name);
    if (!names.add(name)) {
      throw new IllegalArgumentException("the name \"" + name + "\" is declared twice");
    }
    kind.add(handle);

    return handle;
  }

  private void checkOpen(String name) {
    if (closed) {
      throw new IllegalStateException(name + " must be declared in declare(), not later");
    }
  }
}
