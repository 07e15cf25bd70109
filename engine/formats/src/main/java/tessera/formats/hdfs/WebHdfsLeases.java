package tessera.formats.hdfs;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.HttpURLConnection;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.web.URLConnectionFactory;
import org.apache.hadoop.hdfs.web.WebHdfsFileSystem;
import org.apache.hadoop.hdfs.web.resources.GetOpParam;
import org.apache.hadoop.hdfs.web.resources.HttpOpParam;
import org.apache.hadoop.hdfs.web.resources.LengthParam;
import org.apache.hadoop.hdfs.web.resources.Param;

/**
 * Asks WebHDFS whether a file's writer has closed it. The NameNode says so only in its answer to
 * GET_BLOCK_LOCATIONS, and Hadoop's client has no public method that passes that on. The request
 * borrows the client's address and connections, which carry its credentials.
 */
final class WebHdfsLeases {
  private static final Pattern UNCLOSED = Pattern.compile("\"isUnderConstruction\"\\s*:\\s*true");

  private WebHdfsLeases() {}

  /** False also if the server does not know the request, as older HttpFS gateways do not. */
  static boolean isUnclosed(WebHdfsFileSystem files, Path file) throws IOException {
    HttpURLConnection request = requestBlocks(files, file);
    int status = request.getResponseCode();
    boolean failed = status >= HttpURLConnection.HTTP_BAD_REQUEST;
    try (InputStream body = failed ? request.getErrorStream() : request.getInputStream()) {
      return switch (status) {
        case HttpURLConnection.HTTP_OK ->
            UNCLOSED.matcher(new String(body.readAllBytes(), StandardCharsets.UTF_8)).find();
        case HttpURLConnection.HTTP_BAD_REQUEST -> false;
        case HttpURLConnection.HTTP_NOT_FOUND -> throw new FileNotFoundException(file.toString());
        default -> throw new IOException("status " + status + " for the blocks of " + file);
      };
    }
  }

  private static HttpURLConnection requestBlocks(WebHdfsFileSystem files, Path file)
      throws IOException {
    try {
      Method toUrl =
          WebHdfsFileSystem.class.getDeclaredMethod(
              "toUrl", HttpOpParam.Op.class, Path.class, Param[].class);
      Field connections = WebHdfsFileSystem.class.getDeclaredField("connectionFactory");
      toUrl.setAccessible(true);
      connections.setAccessible(true);
      Param<?, ?>[] firstBlock = {new LengthParam(1L)};
      URL url = (URL) toUrl.invoke(files, GetOpParam.Op.GET_BLOCK_LOCATIONS, file, firstBlock);
      return (HttpURLConnection)
          ((URLConnectionFactory) connections.get(files)).openConnection(url);
    } catch (InvocationTargetException e) {
      throw new IOException("cannot ask for the blocks of " + file + ": " + e.getCause(), e);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Hadoop's client is not the one that Tessera was built with", e);
    }
  }
}
