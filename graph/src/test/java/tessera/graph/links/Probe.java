package tessera.graph.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import tessera.engine.step.Lanes;
import tessera.engine.step.Placement;
import tessera.engine.step.Step;
import tessera.graph.GraphInput;
import tessera.graph.links.ListedLinks.Link;
import tessera.graph.links.bundle.LinkPartition;
import tessera.graph.links.bundle.Pages;
import tessera.graph.links.ids.Bits;
import tessera.graph.links.route.Scan;

/** Checks all that workers hold against the list of links, by checksums that miss no link. */
final class Probe {
  private static final class Page {
    long degree;
    double weight;
    long followed;
    long received;
  }

  private final Map<Long, Page> expected = new HashMap<>();
  private final GraphInput input;

  Probe(ListedLinks source, GraphInput input) {
    this.input = input;
    for (Link link : source.links) {
      expect(link.source(), link.target(), link.weight());
      if (input.undirected()) {
        expect(link.target(), link.source(), link.weight());
      }
    }
    source.vertices.forEach(vertex -> page(vertex.source()));
  }

  long pages() {
    return expected.size();
  }

  void check(FakeSteps steps) {
    Placement placement = steps.placement();
    Map<Long, Long> received = new HashMap<>();
    if (input.use() != GraphInput.Use.FOLLOW) {
      steps.run(
          worker -> {
            LinkTable table = steps.workers.get(worker);
            Weir weir = new Weir(table, placement, worker, 0, Long::sum, new byte[0]);
            return new Round(table, placement, worker, weir, received);
          });
    }
    long pages = 0;
    for (int partition = 0; partition < placement.partitions(); partition++) {
      LinkTable table = steps.workers.get(placement.ownerOf(partition));
      LinkPartition member = table.member(partition);
      for (int page = 0; page < member.pages().count(); page++, pages++) {
        long id = member.pages().id(page);
        assertThat(table.partitionOf(id)).isEqualTo(partition);
        check(member, page, received.getOrDefault(id, 0L));
      }
    }
    assertThat(pages).isEqualTo(pages());
  }

  private void check(LinkPartition member, int page, long received) {
    Pages pages = member.pages();
    Page wanted = expected.get(pages.id(page));
    assertThat(pages.indexOf(pages.id(page))).isEqualTo(page);
    assertThat(pages.outDegree(page)).isEqualTo(wanted.degree);
    assertThat(pages.outWeight(page)).isCloseTo(wanted.weight, within(1e-9 * wanted.weight));
    if (input.use() != GraphInput.Use.FOLLOW) {
      assertThat(received).isEqualTo(wanted.received);
    }
    if (input.use() != GraphInput.Use.SEND_ALONG) {
      long[] followed = {0};
      member.forEachEdge(page, (target, weight) -> followed[0] += mark(target, weight));
      assertThat(followed[0]).isEqualTo(wanted.followed);
    }
  }

  private void expect(long source, long target, double listedWeight) {
    double weight = input.weighted() ? listedWeight : 1;
    page(source).degree++;
    page(source).weight += weight;
    page(source).followed += mark(target, weight);
    page(target).received += input.weighted() ? mark(valueOf(source), weight) : valueOf(source);
  }

  private Page page(long id) {
    return expected.computeIfAbsent(id, _ -> new Page());
  }

  private static long valueOf(long id) {
    return Bits.fold(1, id);
  }

  private static long mark(long value, double weight) {
    return Bits.fold(value, Double.doubleToLongBits(weight));
  }

  /** Sends each page's value along its links. */
  private record Round(
      LinkTable table, Placement placement, int worker, Weir weir, Map<Long, Long> received)
      implements Step, Wave.Destination {
    @Override
    public void send(Lanes lanes) throws IOException {
      Consumer<Scan> combiner =
          table.links().input().weighted()
              ? scan ->
                  scan.mergeWeighted(
                      0, (sum, value, weight) -> value == 0 ? sum : sum + mark(value, weight))
              : Scan::sum;
      Wave wave = new Wave(table, placement, worker, 0, new byte[0], combiner, this);
      for (int partition : placement.partitionsOf(worker)) {
        LinkPartition member = table.member(partition);
        long[] values = wave.fill(member);
        for (int page = 0; page < member.pages().count(); page++) {
          values[member.firstSlot() + member.slots()[page]] = valueOf(member.pages().id(page));
        }
      }
      wave.send(lanes);
    }

    @Override
    public void receive(ByteBuffer parcel) {
      Wave.receive(table, parcel, this);
    }

    @Override
    public boolean hold(ByteBuffer parcel, int slot) {
      return weir.hold(parcel, slot);
    }

    @Override
    public void release(Lanes lanes) throws IOException {
      weir.release(lanes);
    }

    @Override
    public void mergeEach(int partition, int[] pages, int first, long[] values, int count) {
      for (int i = 0; i < count; i++) {
        received.merge(table.pages(partition).id(pages[first + i]), values[i], Long::sum);
      }
    }

    @Override
    public void mergeAll(int partition, int[] pages, long value) {
      for (int page : pages) {
        received.merge(table.pages(partition).id(page), value, Long::sum);
      }
    }

    @Override
    public byte[] finish(Lanes lanes) {
      return new byte[0];
    }

    @Override
    public byte[] combine(byte[] report, byte[] other) {
      return report;
    }
  }
}
