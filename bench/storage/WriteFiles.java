import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import tessera.core.spi.FileStore;
import tessera.formats.Storage;

/**
 * Writes files on one thread, moves them all, removes them, and prints the times. Run: {@code java
 * -cp 'dist/current/lib/*' bench/storage/WriteFiles.java NEW-DIRECTORY FILES KIB-A-FILE}
 */
public final class WriteFiles {
  private WriteFiles() {}

  public static void main(String[] arguments) throws IOException {
    FileStore files = Storage.files();
    String directory = arguments[0];
    long start = System.nanoTime();
    if (files.describe(directory).isPresent()) {
      throw new IllegalArgumentException(directory + " exists, and would be removed");
    }
    files.makeDirectory(directory);
    System.out.printf("connected in %.2f s%n", secondsSince(start));

    Map<String, String> moves = new LinkedHashMap<>();
    double slowest = 0;
    start = System.nanoTime();
    for (int file = 0; file < Integer.parseInt(arguments[1]); file++) {
      long fileStart = System.nanoTime();
      write(files, directory + "/staged-" + file, Integer.parseInt(arguments[2]));
      slowest = Math.max(slowest, secondsSince(fileStart));
      moves.put(directory + "/staged-" + file, directory + "/part-" + file);
    }
    System.out.printf(
        "wrote in %.2f s, the slowest file in %.2f s%n", secondsSince(start), slowest);

    start = System.nanoTime();
    files.move(moves);
    System.out.printf("moved in %.2f s%n", secondsSince(start));
    files.delete(directory);
  }

  private static void write(FileStore files, String location, int kibibytes) throws IOException {
    byte[] chunk = new byte[128 << 10];
    try (FileStore.Writer file = files.create(location)) {
      for (int left = kibibytes; left > 0; left -= chunk.length >> 10) {
        file.write(chunk, 0, (int) Math.min(chunk.length, 1024L * left));
      }
      file.commit();
    }
  }

  private static double secondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
