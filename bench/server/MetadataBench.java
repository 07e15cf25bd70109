import java.util.concurrent.CompletableFuture;
import tessera.core.spi.MetadataStore;
import tessera.net.LoopScheduler;
import tessera.net.cluster.ClusterDirectory;
import tessera.server.Warmup;
import tessera.server.ensemble.EmbeddedEnsemble;
import tessera.server.metadata.Leadership;

/**
 * One controller's metadata store without the core: MetadataBench CLUSTER ID WRITES. Prints the
 * wall-clock millisecond at which each term begins, and then times that many writes of 1 KB, one at
 * a time.
 */
void main(String[] arguments) throws Exception {
  Warmup.begin();
  ClusterDirectory cluster = ClusterDirectory.open(Path.of(arguments[0]));
  int id = Integer.parseInt(arguments[1]);
  int writes = Integer.parseInt(arguments[2]);
  Path state = Files.createDirectories(cluster.path().resolve("state-" + id));
  var ensemble =
      EmbeddedEnsemble.start(cluster, id, "127.0.0.1", state, Throwable::printStackTrace);
  LoopScheduler scheduler = new LoopScheduler(Throwable::printStackTrace);
  Leadership.Candidate candidate =
      new Leadership.Candidate() {
        @Override
        public void lead(MetadataStore metadata) {
          IO.println("lead " + System.currentTimeMillis() + " " + id);
          if (writes > 0) {
            scheduler.start("writes", () -> time(metadata, writes));
          }
        }

        @Override
        public void standBy() {}
      };
  new Leadership(ensemble, scheduler, candidate).start(Throwable::printStackTrace).join();
}

void time(MetadataStore metadata, int writes) {
  double[] millis = new double[writes];
  for (int i = 0; i < writes; i++) {
    millis[i] = write(metadata, 1_000);
  }
  Arrays.sort(millis);
  System.out.printf(
      "writes of 1 KB: median %.2f ms, 99th percentile %.2f, worst %.1f; one of 32 MB: %.0f ms%n",
      millis[writes / 2], millis[writes * 99 / 100], millis[writes - 1], write(metadata, 32 << 20));
}

double write(MetadataStore metadata, int bytes) {
  CompletableFuture<Void> done = new CompletableFuture<>();
  long start = System.nanoTime();
  metadata.write(Map.of("key", new byte[bytes]), Set.of(), () -> done.complete(null));
  done.join();
  return (System.nanoTime() - start) / 1e6;
}
