package tessera.jobs.kmeans;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import tessera.api.Codec;

/** The few points with the lowest ranks, then numbers, in whatever order they were offered. */
final class Sample {
  static final Codec<Sample> CODEC = Codec.of(Sample::write, Sample::read);

  private final int capacity;
  private final int dimensions;
  private final NavigableSet<Member> members =
      new TreeSet<>(Comparator.comparingDouble(Member::rank).thenComparingLong(Member::number));

  private record Member(double rank, long number, float[] values) {}

  Sample(int capacity, int dimensions) {
    this.capacity = capacity;
    this.dimensions = dimensions;
  }

  void offer(double rank, long number, float[] values, int offset) {
    if (members.size() < capacity || rank <= members.last().rank) {
      add(new Member(rank, number, Arrays.copyOfRange(values, offset, offset + dimensions)));
    }
  }

  Sample merge(Sample other) {
    Sample larger = capacity > other.capacity ? this : other;
    Sample smaller = capacity > other.capacity ? other : this;
    larger.members.forEach(smaller::add);
    return smaller;
  }

  List<double[]> points() {
    return members.stream().map(member -> Centroids.widen(member.values)).toList();
  }

  private void add(Member member) {
    members.add(member);
    if (members.size() > capacity) {
      members.pollLast();
    }
  }

  private void write(DataOutput out) throws IOException {
    out.writeInt(capacity);
    out.writeInt(dimensions);
    out.writeInt(members.size());
    for (Member member : members) {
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
