package tessera.api;

/** A handle on a table that kernels update. Made only by {@link Tables}. */
public sealed interface Table
    permits LongTable, DoubleTable, RowTable, State, ObjectTable, Mailbox {
  /** The table's place among the job's tables. */
  int index();

  String name();

  Keys keys();

  Lifetime lifetime();
}
