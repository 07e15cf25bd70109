package tessera.core.kernel;

import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.api.Aggregate;
import tessera.api.Broadcast;
import tessera.api.Derived;
import tessera.api.DoubleAggregate;
import tessera.api.DoubleTable;
import tessera.api.Input;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.Mailbox;
import tessera.api.ObjectTable;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Replica;
import tessera.api.RowTable;
import tessera.api.Shared;
import tessera.api.State;
import tessera.api.Table;
import tessera.api.VectorTable;
import tessera.core.job.RoundCommand;
import tessera.core.kernel.loan.LendableInput;
import tessera.core.kernel.view.DoubleView;
import tessera.core.kernel.view.KernelRun;
import tessera.core.kernel.view.LongView;
import tessera.core.kernel.view.MailView;
import tessera.core.kernel.view.ObjectView;
import tessera.core.kernel.view.RowView;
import tessera.core.kernel.view.VectorView;

/**
 * One partition, as one run of a kernel sees it.
 *
 * @param views of the tables and then the inputs. Each is made on first use and kept, so that a
 *     kernel may ask for it in its innermost loop
 */
record KernelPartition(
    RoundRunner runner,
    RoundCommand command,
    KernelRun run,
    Accumulators accumulators,
    Function<Output, Output.Lines> lines,
    @Nullable Object[] views)
    implements Partition {

  @Override
  public int index() {
    return run.partition();
  }

  @Override
  public long round() {
    return command.round();
  }

  @Override
  public long nanoTime() {
    return run.thread().nowNanos();
  }

  @Override
  public Optional<String> whyFull() {
    return command.whyFull();
  }

  @Override
  public long replyRoomBytes() {
    return runner.placement.servingRoundBytes();
  }

  @Override
  public long stateRoomBytes() {
    return runner.stateRoomBytes;
  }

  @Override
  public int count() {
    return runner.placement.partitions();
  }

  @Override
  public LongTable.View of(LongTable table) {
    return views[table.index()] instanceof LongView view
        ? view
        : keep(table.index(), new LongView(onOwner(), table));
  }

  @Override
  public DoubleTable.View of(DoubleTable table) {
    return views[table.index()] instanceof DoubleView view
        ? view
        : keep(table.index(), new DoubleView(onOwner(), table));
  }

  @Override
  public VectorTable.View of(VectorTable table) {
    return views[table.index()] instanceof VectorView view
        ? view
        : keep(table.index(), new VectorView(onOwner(), table));
  }

  @Override
  @SuppressWarnings("unchecked") // It was made from this very handle.
  public <A> RowTable.View<A> of(RowTable<A> table) {
    if (table instanceof VectorTable vectors) {
      return (RowTable.View<A>) of(vectors);
    }
    return views[table.index()] instanceof RowView<?> view
        ? (RowView<A>) view
        : keep(table.index(), new RowView<>(onOwner(), table));
  }

  @Override
  @SuppressWarnings("unchecked") // It was made from this very handle.
  public <K, V> ObjectTable.View<K, V> of(ObjectTable<K, V> table) {
    return views[table.index()] instanceof ObjectView<?, ?> view
        ? (ObjectView<K, V>) view
        : keep(table.index(), new ObjectView<>(onOwner(), table));
  }

  @Override
  public Mailbox.View of(Mailbox mailbox) {
    return views[mailbox.index()] instanceof MailView view
        ? view
        : keep(mailbox.index(), new MailView(onOwner(), mailbox));
  }

  private <T> T keep(int at, T view) {
    run.checkRunning();
    views[at] = view;
    return view;
  }

  @Override
  @SuppressWarnings("unchecked") // An input table makes views of the type that its handle names.
  public <V> V of(Input<V> input) {
    run.beginRepeatableEffect();
    int at = views.length - runner.inputs.size() + input.index();
    Object view = views[at];
    return (V) (view != null ? view : keep(at, viewOf(input.index())));
  }

  private Object viewOf(int input) {
    KernelInput.Views held = runner.inputs.get(input);
    Optional<LendableInput> lendable = held.lendable();
    if (lendable.isEmpty()) {
      return held.view(onOwner());
    }
    return run.borrowed()
        .map(loan -> lendable.get().view(run, column -> loan.column(input, column)))
        .orElseGet(() -> held.view(run));
  }

  private KernelRun onOwner() {
    run.checkRunning();
    run.requireOwner();
    return run;
  }

  @Override
  public Output.Lines of(Output output) {
    run.checkRunning();
    if (command.repeat().isPresent()) {
      throw run.misuse(
          "a kernel that repeat runs cannot write output; write it in a pass afterwards");
    }
    return lines.apply(output);
  }

  @Override
  public <T> T get(Shared<T> shared) {
    return runner.get(shared);
  }

  @Override
  public <T> T get(Broadcast<T> broadcast) {
    return runner.broadcasts.get(broadcast, onOwner());
  }

  @Override
  public <T> T get(Replica<T> replica) {
    return runner.replicas.get(replica, onOwner().thread());
  }

  @Override
  public <T> T get(Derived<T> derived) {
    run.beginEffect();
    return runner.get(derived, this);
  }

  @Override
  public <T> T get(State<T> state) {
    run.beginEffect();
    return runner.tables.state(state).partition(index()).get(this);
  }

  @Override
  public void update(LongAggregate aggregate, long value) {
    run.beginRepeatableEffect();
    try {
      accumulators.update(aggregate, value);
    } catch (RuntimeException e) {
      throw run.fail(e);
    }
  }

  @Override
  public void update(DoubleAggregate aggregate, double value) {
    run.beginRepeatableEffect();
    try {
      accumulators.update(aggregate, value);
    } catch (RuntimeException e) {
      throw run.fail(e);
    }
  }

  @Override
  public <T> void update(Aggregate<T> aggregate, T value) {
    run.beginRepeatableEffect();
    try {
      accumulators.update(aggregate, value);
    } catch (RuntimeException e) {
      throw run.fail(e);
    }
  }

  @Override
  public void keep(Table table) {
    run.beginEffect();
    runner.tables.all().get(table.index()).partition(index()).keep();
  }

  @Override
  public void clear(Table table) {
    run.beginEffect();
    runner.tables.all().get(table.index()).partition(index()).clear();
  }
}
