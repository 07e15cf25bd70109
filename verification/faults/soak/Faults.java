import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;

/**
 * Kills or pauses a process every ten seconds or so. The measured ones are only ever paused: a
 * restart would hide their leaks.
 */
record Faults(Cluster cluster, Random random) {
  static final int CONTROLLERS = 5;
  static final int WORKERS = 4;
  static final List<String> MEASURED = List.of("controller-0", "worker-0");

  int injectWhile(BooleanSupplier going) throws Exception {
    int faults = 0;
    for (; going.getAsBoolean(); faults++) {
      Thread.sleep(random.nextInt(2_000, 12_000));
      int choice = random.nextInt(CONTROLLERS + WORKERS);
      String name = choice < WORKERS ? "worker-" + choice : "controller-" + (choice - WORKERS);
      ProcessHandle victim = cluster.process(name);
      int millis = random.nextInt(200, 8_000);
      if (MEASURED.contains(name) || random.nextInt(3) == 0) {
        Soak.say("pausing %s for %d ms", name, millis);
        cluster.signal("STOP", victim);
        try {
          Thread.sleep(millis);
        } finally {
          cluster.signal("CONT", victim);
        }
      } else {
        Soak.say("killing %s for %d ms", name, millis);
        victim.destroyForcibly();
        Thread.sleep(millis);
        cluster.tessera("cluster", "up", cluster.directory());
      }
    }
    return faults;
  }
}
