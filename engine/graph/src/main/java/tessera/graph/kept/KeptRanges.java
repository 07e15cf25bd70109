package tessera.graph.kept;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import tessera.core.step.KeptInput;
import tessera.internal.ByteSink;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/** Reads ranges of a kept graph's parts through the leader, for a client that runs no job. */
record KeptRanges(VertexQuery.Leader leader, Map<Long, Long> fingerprints) {
  /** With its checksum, a range can be served without a check of its whole segments. */
  record Range(KeptInput.Part part, long offset, long length, Optional<Integer> checksum) {
    Range(KeptInput.Part part, long offset, long length) {
      this(part, offset, length, Optional.empty());
    }
  }

  /** A piece has been replaced or dropped, and its files have gone. */
  static final class VersionGone extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  byte[] read(Range range) {
    return read(List.of(range)).getFirst();
  }

  /** All are asked for at once. */
  List<byte[]> read(List<Range> ranges) {
    List<Request> requests = new ArrayList<>();
    for (Range range : ranges) {
      for (long done = 0; done < range.length; done += Request.ReadKept.MOST_BYTES) {
        requests.add(
            new Request.ReadKept(
                range.part.version(),
                Objects.requireNonNull(fingerprints.get(range.part.version())),
                range.part.shard(),
                range.offset + done,
                (int) Math.min(range.length - done, Request.ReadKept.MOST_BYTES),
                range.checksum));
      }
    }
    Iterator<Reply> replies = leader.askAll(requests).iterator();
    List<byte[]> contents = new ArrayList<>();
    for (Range range : ranges) {
      ByteSink content = new ByteSink(Math.toIntExact(range.length));
      while (content.length() < range.length) {
        if (!(replies.next() instanceof Reply.Rows(byte[] bytes))) {
          throw new VersionGone();
        }
        content.write(bytes);
      }
      contents.add(content.toArray());
    }
    return contents;
  }
}
