package tessera.protocol;

/**
 * One worker process. The name belongs to its disk and outlasts a restart; the incarnation does
 * not, so a restarted process is never mistaken for the one that held tables.
 *
 * @param heapBytes the heap of an executor whose job has no memory budget
 */
public record Member(
    String name, long incarnation, String address, String rack, int threads, long heapBytes) {
  public String host() {
    return address.substring(0, Math.max(0, address.lastIndexOf(':')));
  }
}
