import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;

/**
 * Loads the counters and the frontier until standard input closes, and then reads everything back.
 * It judges nothing: the history that it prints is checked afterwards.
 *
 * <p>Arguments: CLUSTER_DIR SEED FRONTIER_ADDRESS,... [FRONTIER_CREDENTIALS_DIR]
 */
public final class Clients {
  private Clients() {}

  public static void main(String[] arguments) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler(
        (_, e) -> {
          e.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    long seed = Long.parseLong(arguments[1]);
    Path credentials = arguments.length > 3 ? Path.of(arguments[3]) : null;
    var counting = new Counting(Path.of(arguments[0]), seed);
    var crawling = new Crawling(new Gateways(List.of(arguments[2].split(",")), credentials), seed);
    counting.start();
    crawling.start();
    System.in.transferTo(OutputStream.nullOutputStream());
    counting.finish();
    crawling.finish();
    System.exit(0);
  }
}
