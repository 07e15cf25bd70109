package tessera.graph.links.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import tessera.graph.GraphInput;
import tessera.graph.links.ids.Bits;
import tessera.graph.links.share.Reading;
import tessera.storage.links.LinkSource;
import tessera.storage.records.Split;

/**
 * An input cut into splits: first those of its links, then those of its lone pages.
 *
 * @param bytesEach the size that was aimed at. The same size gives the same splits again
 */
record Splits(long bytesEach, List<Reading> readings) {
  private static final long USUAL_BYTES = 32 << 20;
  private static final long LEAST_BYTES = 1 << 20;
  private static final int SPLITS_A_LANE = 8;

  /** They are smaller than usual if some lanes would otherwise have little to read. */
  static Splits forLanes(LinkSource source, GraphInput input, long lanes) throws IOException {
    Splits usual = of(source, input, USUAL_BYTES);
    long bytes = usual.readings.stream().mapToLong(each -> each.split().bytes()).sum();
    long bytesEach = Math.clamp(bytes / (lanes * SPLITS_A_LANE), LEAST_BYTES, USUAL_BYTES);
    return bytesEach == USUAL_BYTES ? usual : of(source, input, bytesEach);
  }

  static Splits of(LinkSource source, GraphInput input, long bytesEach) throws IOException {
    List<Reading> readings = new ArrayList<>();
    for (Split split : source.split(input.files(), bytesEach)) {
      readings.add(new Reading(readings.size(), split, false));
    }
    if (input.vertexFiles().isPresent()) {
      for (Split split : source.split(input.vertexFiles().get(), bytesEach)) {
        readings.add(new Reading(readings.size(), split, true));
      }
    }
    return new Splits(bytesEach, readings);
  }

  List<Split> ofLinks() {
    return readings.stream().filter(each -> !each.lone()).map(Reading::split).toList();
  }

  double cost() {
    return readings.stream().mapToDouble(Reading::cost).sum();
  }

  /** Leaves out where the splits lie, which may change while they do not. */
  long fingerprint() {
    long fingerprint = 0;
    for (Reading reading : readings) {
      Split split = reading.split();
      fingerprint = Bits.fold(Bits.fold(fingerprint, split.start()), split.end());
      for (char letter : (split.location() + '\n' + split.version()).toCharArray()) {
        fingerprint = Bits.fold(fingerprint, letter);
      }
    }
    return fingerprint;
  }
}
