import java.nio.file.Path;
import tessera.client.ProtocolClient;

/** CLUSTER JOB TABLE: prints the value of key 0, which the job answers only once it is saved. */
public final class Read {
  public static void main(String[] arguments) throws Exception {
    try (ProtocolClient client = ProtocolClient.connect(Path.of(arguments[0]))) {
      System.out.println(client.table(arguments[1], arguments[2]).get(0).join());
    }
  }
}
