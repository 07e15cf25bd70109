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
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsAction;
import org.apache.hadoop.hdfs.web.URLConnectionFactory;
import org.apache.hadoop.hdfs.web.WebHdfsFileSystem;
import org.apache.hadoop.hdfs.web.resources.GetOpParam;
import org.apache.hadoop.hdfs.web.resources.HttpOpParam;
import org.apache.hadoop.hdfs.web.resources.LengthParam;
import org.apache.hadoop.hdfs.web.resources.Param;
import tessera.core.spi.FileStore.Block;

/**
 * Asks WebHDFS whether a file's writer has closed it. The NameNode says so only in its answer to
 * GET_BLOCK_LOCATIONS, and Hadoop's client has no public method that passes that on. The request
 * borrows the client's address and connections, which carry its credentials.
 */
final class WebHdfsLeases {
  private static final Pattern STATE =
      Pattern.compile("\"isUnderConstruction\"\\s*:\\s*(true|false)");

  private WebHdfsLeases() {}

  /**
   * Empty only if the server shows that the file is closed. Older HttpFS gateways do not know the
   * request.
   */
  static Optional<Block> doubtAbout(WebHdfsFileSystem files, Path file) throws IOException {
    try {
      return ask(files, file);
    } catch (IOException _) {
      // Only the client's own requests wait for a NameNode, and move on to the active one.
      files.access(file, FsAction.READ);
      return ask(files, file);
    }
  }

  private static Optional<Block> ask(WebHdfsFileSystem files, Path file) throws IOException {
    HttpURLConnection request = requestBlocks(files, file);
    int status = request.getResponseCode();
    boolean failed = status >= HttpURLConnection.HTTP_BAD_REQUEST;
    try (InputStream body = failed ? request.getErrorStream() : request.getInputStream()) {
      return switch (status) {
        case HttpURLConnection.HTTP_OK ->
            doubtIn(new String(body.readAllBytes(), StandardCharsets.UTF_8));
        case HttpURLConnection.HTTP_BAD_REQUEST -> Optional.of(Block.MAYBE_UNCLOSED);
        case HttpURLConnection.HTTP_NOT_FOUND -> throw new FileNotFoundException(file.toString());
        default -> throw new IOException("status " + status + " for the blocks of " + file);
      };
    }
  }

  private static Optional<Block> doubtIn(String answer) {
    Matcher state = STATE.matcher(answer);
    return state.find()
        ? Optional.of(Block.UNCLOSED).filter(_ -> state.group(1).equals("true"))
        : Optional.of(Block.MAYBE_UNCLOSED);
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
