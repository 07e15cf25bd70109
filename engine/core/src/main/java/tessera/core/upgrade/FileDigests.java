package tessera.core.upgrade;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import tessera.core.input.Scan;
import tessera.core.spi.FileStore;
import tessera.core.spi.FileStore.Entry;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.protocol.Wire;
import tessera.protocol.encoding.Bytes;

/** Has workers digest files, as format 8 did for a serving job's input. */
public final class FileDigests {
  // A file is digested in pieces, by any workers, and these in reads. A digest depends on both.
  private static final int PIECE_BYTES = 64 << 20;
  private static final int READ_BYTES = 1 << 20;

  private static final int HASH_BYTES = 8;

  /** So many digests fit in a message with room to spare. */
  private static final int FILES_PER_STEP = 100_000;

  private record Piece(int number, Entry file, long start) {}

  private record Pieces(List<Piece> all) {}

  /** By the number of the piece. */
  private record Digests(Map<Integer, String> byPiece) {}

  private FileDigests() {}

  /** What stands for a location or a digest in the record. */
  static String hashOf(String text) {
    byte[] start = HexFormat.of().parseHex(Bytes.sha256(text.getBytes(UTF_8)), 0, 2 * HASH_BYTES);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(start);
  }

  /** In the driver: the files' digests as they would be recorded, in the order given. */
  static List<String> of(List<Entry> files, Steps steps) {
    List<String> digests = new ArrayList<>();
    for (int from = 0; from < files.size(); from += FILES_PER_STEP) {
      int to = Math.min(files.size(), from + FILES_PER_STEP);
      digests.addAll(inOneStep(files.subList(from, to), steps));
    }
    return digests;
  }

  private static List<String> inOneStep(List<Entry> files, Steps steps) {
    Map<Integer, List<Piece>> byWorker = new TreeMap<>();
    int number = 0;
    for (Entry file : files) {
      for (long start = 0; start < file.bytes(); start += PIECE_BYTES, number++) {
        byWorker
            .computeIfAbsent(number % steps.placement().workers(), _ -> new ArrayList<>())
            .add(new Piece(number, file, start));
      }
    }
    Map<Integer, byte[]> own = new TreeMap<>();
    byWorker.forEach((worker, all) -> own.put(worker, Wire.encode(Pieces.class, new Pieces(all))));
    Map<Integer, String> byPiece = Wire.decode(Digests.class, steps.run(new byte[0], own)).byPiece;

    List<String> digests = new ArrayList<>();
    number = 0;
    for (Entry file : files) {
      StringBuilder pieces = new StringBuilder();
      for (long start = 0; start < file.bytes(); start += PIECE_BYTES) {
        pieces.append(byPiece.get(number++));
      }
      digests.add(hashOf(digestOf(pieces)));
    }
    return digests;
  }

  /** A worker's part. */
  public static Step step(FileStore files, byte[] own) {
    List<Piece> pieces = own.length == 0 ? List.of() : Wire.decode(Pieces.class, own).all;
    Map<Integer, String> digests = new ConcurrentSkipListMap<>();
    return new Step() {
      @Override
      public void run(TaskThreads threads) throws IOException {
        threads.forEach(
            pieces.size(),
            (thread, item) ->
                digests.put(pieces.get(item).number, read(files, pieces.get(item), thread)));
      }

      @Override
      public byte[] finish(TaskThreads threads) {
        return Wire.encode(Digests.class, new Digests(digests));
      }

      @Override
      public byte[] combine(byte[] report, byte[] other) {
        Map<Integer, String> both = new TreeMap<>(Wire.decode(Digests.class, report).byPiece);
        both.putAll(Wire.decode(Digests.class, other).byPiece);
        return Wire.encode(Digests.class, new Digests(both));
      }
    };
  }

  /** A change during the read is left to the parser, which expects the listed version. */
  private static String read(FileStore files, Piece piece, TaskThread thread) throws IOException {
    StringBuilder digests = new StringBuilder();
    long end = Math.min(piece.file.bytes(), piece.start + PIECE_BYTES);
    byte[] buffer = new byte[(int) Math.min(READ_BYTES, end - piece.start)];
    try (FileStore.Reader reader = files.open(piece.file.location())) {
      for (long at = piece.start; at < end; at += READ_BYTES) {
        thread.checkAborted();
        int length = reader.read(at, buffer, 0, (int) Math.min(READ_BYTES, end - at));
        digests.append(
            Bytes.sha256(length < buffer.length ? Arrays.copyOf(buffer, length) : buffer));
      }
    } catch (NoSuchFileException _) {
      throw Scan.missing(piece.file.location());
    }
    return digestOf(digests);
  }

  private static String digestOf(StringBuilder digests) {
    return Bytes.sha256(digests.toString().getBytes(US_ASCII));
  }
}
