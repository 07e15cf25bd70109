package tessera.formats.records;

/** How a file, or what stands in for one, is read. */
public enum InputKind {
  TEXT("text"),
  CSV("CSV"),
  /** Any text, for a job that takes each line as it is. */
  LINES("text that is read in whole lines"),
  JSON("JSON lines"),
  MATRIX_MARKET("Matrix Market"),
  PARQUET("Parquet"),
  ORC("ORC"),
  WAT("WAT"),
  BINARY_VECTORS("binary vectors"),
  GENERATED("generated"),
  SAVED_GRAPH("a saved graph");

  private final String description;

  InputKind(String description) {
    this.description = description;
  }

  @Override
  public String toString() {
    return description;
  }
}
