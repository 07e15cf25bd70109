package tessera.api;

/** Which long keys a table can hold, and where each lives. */
public sealed interface Keys permits Partitioner, Keys.PagesOf, Keys.Beside {
  /** Exactly the pages of a table of links; see {@link Links#pages}. */
  record PagesOf(Links links) implements Keys {}

  /** Any key, placed where a page with that id would be; see {@link Links#ranges}. */
  record Beside(Links links) implements Keys {}
}
