package tessera.jobs.kmeans;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import tessera.api.Codec;
import tessera.api.Partitioner;

/**
 * The few points with the lowest ranks, in whatever order they were offered. Of several with one
 * rank it keeps the lowest number.
 */
final class Sample {
  static final Codec<Sample> CODEC = Codec.of(Sample::write, Sample::read);

  private final int capacity;
  private final int dimensions;
  private final NavigableMap<Double, Member> members = new TreeMap<>();

  private record Member(double rank, long number, float[] values) {}

  Sample(int capacity, int dimensions) {
    this.capacity = capacity;
    this.dimensions = dimensions;
  }

  void offer(double rank, long number, float[] values, int offset) {
    if (members.size() < capacity || rank <= members.lastKey()) {
      add(new Member(rank, number, Arrays.copyOfRange(values, offset, offset + dimensions)));
    }
  }

  Sample merge(Sample other) {
    Sample larger = capacity > other.capacity ? this : other;
    Sample smaller = capacity > other.capacity ? other : this;
    larger.members.values().forEach(smaller::add);
    return smaller;
  }

  List<double[]> points() {
    return members.values().stream().map(member -> Centroids.widen(member.values)).toList();
  }

  long[] sortedNumbers() {
    return members.values().stream().mapToLong(Member::number).sorted().toArray();
  }

  /** Above 0 and at most 1. */
  static double uniform(long seed, int pass, long point) {
    long stream = Partitioner.mix(Partitioner.mix(seed) + pass + 1);
    return ((Partitioner.mix(stream + point * 0x9e3779b97f4a7c15L) >>> 11) + 1) * 0x1p-53;
  }

  /**
   * An exponential waiting time. Keeping the shortest draws points in proportion to their weights.
   */
  static double rank(long seed, int pass, long point, double weight) {
    return -StrictMath.log(uniform(seed, pass, point)) / weight;
  }

  private void add(Member member) {
    members.merge(member.rank, member, (one, other) -> one.number < other.number ? one : other);
    if (members.size() > capacity) {
      members.pollLastEntry();
    }
  }

  private void write(DataOutput out) throws IOException {
    out.writeInt(capacity);
    out.writeInt(dimensions);
    out.writeInt(members.size());
    for (Member member : members.values()) {
      out.writeDouble(member.rank);
      out.writeLong(member.number);
      Codec.FLOATS.write(member.values, out);
    }
  }

  private static Sample read(DataInput in) throws IOException {
    Sample sample = new Sample(in.readInt(), in.readInt());
    for (int left = in.readInt(); left > 0; left--) {
      sample.add(new Member(in.readDouble(), in.readLong(), Codec.FLOATS.read(in)));
    }
    return sample;
  }
}
