package tessera.simulation.invariant;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.simulation.invariant.DurableCopies.Place;

/**
 * A checkpoint file as a manifest describes it, judged without the core's own arithmetic. If it is
 * striped, the first place has all of it, the last has the parity, and those between have the
 * stripes.
 */
record SavedCheckpointFile(List<Place> places, int cellBytes) {
  boolean isStriped() {
    return cellBytes > 0;
  }

  /** The fewest of the sound places that must be lost before the checkpoint file cannot be had. */
  int lossesThatDestroyIt(Predicate<Place> sound) {
    if (!isStriped()) {
      return (int) places.stream().filter(sound).count();
    }
    long stripesLost = places.stream().skip(1).filter(sound.negate()).count();
    return (sound.test(places.getFirst()) ? 1 : 0) + (int) Math.max(0, 2 - stripesLost);
  }

  boolean stripesMatchTheWhole(Function<Place, byte[]> content) {
    byte[] whole = content.apply(places.getFirst());
    int width = places.size() - 2;
    List<ByteArrayOutputStream> stripes =
        Stream.generate(ByteArrayOutputStream::new).limit(width).toList();
    byte[] parity = new byte[whole.length];
    for (int at = 0; at < whole.length; at++) {
      ByteArrayOutputStream stripe = stripes.get(at / cellBytes % width);
      parity[stripe.size()] ^= whole[at];
      stripe.write(whole[at]);
    }
    return Arrays.equals(
            Arrays.copyOf(parity, stripes.getFirst().size()), content.apply(places.getLast()))
        && IntStream.range(0, width)
            .allMatch(
                i -> Arrays.equals(stripes.get(i).toByteArray(), content.apply(places.get(1 + i))));
  }
}
