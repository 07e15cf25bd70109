package tessera.formats.s3;

import java.io.IOException;
import java.net.URI;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.regions.Region;

/** The store that a site's {@code fs.s3a.*} settings for Hadoop name for a bucket. */
record SiteSettings(
    URI endpoint, Optional<Region> region, boolean pathStyle, Optional<AwsCredentials> keys) {

  /** Empty unless they name an endpoint. */
  static Optional<SiteSettings> of(Configuration site, String bucket) throws IOException {
    Values values = new Values(site, bucket);
    Optional<String> endpoint = values.get("endpoint");
    if (endpoint.isEmpty()) {
      return Optional.empty();
    }
    boolean plain = values.get("connection.ssl.enabled").equals(Optional.of("false"));
    String scheme = endpoint.get().contains("://") ? "" : plain ? "http://" : "https://";
    return Optional.of(
        new SiteSettings(
            URI.create(scheme + endpoint.get()),
            values.get("endpoint.region").map(Region::of),
            values.get("path.style.access").equals(Optional.of("true")),
            keysIn(values)));
  }

  private static Optional<AwsCredentials> keysIn(Values values) throws IOException {
    Optional<String> access = values.get("access.key");
    Optional<String> secret = values.get("secret.key");
    if (access.isEmpty() || secret.isEmpty()) {
      return Optional.empty();
    }
    Optional<String> token = values.get("session.token");
    return Optional.of(
        token.isPresent()
            ? AwsSessionCredentials.create(access.get(), secret.get(), token.get())
            : AwsBasicCredentials.create(access.get(), secret.get()));
  }

  private record Values(Configuration site, String bucket) {
    /** A bucket's own value goes first. Any may be kept by one of Hadoop's credential providers. */
    Optional<String> get(String name) throws IOException {
      char[] value = site.getPassword("fs.s3a.bucket." + bucket + "." + name);
      value = value == null ? site.getPassword("fs.s3a." + name) : value;
      return Optional.ofNullable(value)
          .map(each -> new String(each).strip())
          .filter(each -> !each.isEmpty());
    }
  }
}
