package tessera.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.cli.Command.eventually;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPOutputStream;

/**
 * Links in one gzip file, with a gigabyte of comments between their two halves. Linux shows who
 * reads it, and how far they have come.
 *
 * @param firstHalfBytes where the comments begin in the file
 */
record SlowInput(Path file, long firstHalfBytes) {
  private static final int COMMENT_MEGABYTES = 1024;

  /** More than a reader buffers, and than a worker reads for any other reason meanwhile. */
  private static final int MARGIN_BYTES = 2 << 20;

  static SlowInput write(Path links, Path file) throws IOException {
    StringBuilder text = new StringBuilder();
    try (DirectoryStream<Path> parts = Files.newDirectoryStream(links, "part-*")) {
      for (Path part : parts) {
        text.append(Files.readString(part));
      }
    }
    int middle = text.indexOf("\n", text.length() / 2) + 1;
    byte[] first = zip(text.substring(0, middle));
    StringBuilder comments = new StringBuilder();
    for (int line = 0; comments.length() < 1 << 20; line++) {
      comments.append("# ").append(line / 16).append('\n');
    }
    byte[] megabyte = zip(comments.toString());
    try (OutputStream out = Files.newOutputStream(file)) {
      out.write(first);
      for (int i = 0; i < COMMENT_MEGABYTES; i++) {
        out.write(megabyte);
      }
      out.write(zip(text.substring(middle)));
    }
    return new SlowInput(file.toRealPath(), first.length);
  }

  /** Pauses the executor that has parsed the first half and not the second, and returns its pid. */
  long pauseItsReader(List<Long> workers) throws Exception {
    long[] reader = {0};
    eventually()
        .until(
            () -> {
              for (long pid : childrenOf(workers)) {
                if (isOpenIn(pid)) {
                  reader[0] = pid;
                }
              }
              return reader[0] != 0;
            });
    long before = bytesRead(reader[0]);
    eventually().until(() -> bytesRead(reader[0]) - before > firstHalfBytes + MARGIN_BYTES);
    Command.signal("STOP", reader[0]);
    assertThat(isOpenIn(reader[0])).as("it is still parsing").isTrue();
    return reader[0];
  }

  private static List<Long> childrenOf(List<Long> workers) {
    return workers.stream()
        .flatMap(pid -> ProcessHandle.of(pid).orElseThrow().children())
        .map(ProcessHandle::pid)
        .toList();
  }

  private boolean isOpenIn(long pid) throws IOException {
    try (DirectoryStream<Path> open = Files.newDirectoryStream(Path.of("/proc/" + pid + "/fd"))) {
      for (Path descriptor : open) {
        if (Files.readSymbolicLink(descriptor).equals(file)) {
          return true;
        }
      }
    } catch (NoSuchFileException _) {
      // A descriptor was closed meanwhile; the caller looks again.
    }
    return false;
  }

  private static long bytesRead(long pid) throws IOException {
    String first = Files.readAllLines(Path.of("/proc/" + pid + "/io")).getFirst();
    return Long.parseLong(first.substring("rchar: ".length()));
  }

  private static byte[] zip(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(bytes)) {
      out.write(text.getBytes(US_ASCII));
    }
    return bytes.toByteArray();
  }
}
