package tessera.formats;

import java.net.URI;
import org.apache.hadoop.fs.RawLocalFileSystem;

/** Local files under a scheme that Tessera does not know. Hadoop loads it as a service. */
public final class OtherConnector extends RawLocalFileSystem {
  static final String ROOT = "other://bucket";

  @Override
  public String getScheme() {
    return "other";
  }

  @Override
  public URI getUri() {
    return URI.create(ROOT);
  }
}
