package tessera.graph.names;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.PrimitiveIterator;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tessera.api.BadInputException;
import tessera.api.DoubleTable;
import tessera.api.KeyHash;
import tessera.api.Output;
import tessera.api.PublishedInput;
import tessera.api.Row;
import tessera.core.input.Split;
import tessera.core.kernel.view.KernelRun;
import tessera.core.table.KeyRanges;
import tessera.core.table.dense.DenseKeys;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.ReadSummary;
import tessera.graph.VertexIds;
import tessera.graph.VertexValues;
import tessera.graph.ids.VertexLines;
import tessera.graph.input.ListedIds;
import tessera.graph.saved.Import;
import tessera.graph.saved.PageWriter;
import tessera.graph.saved.UnwritableIds;
import tessera.internal.Wtf8;
import tessera.protocol.rows.KeyList;
import tessera.protocol.rows.TypedLines;

/** A graph's names, as one run of a kernel uses them. */
public final class TextIds implements VertexIds, Import.Names {
  private static final int KEY_BYTES_PER_BATCH = 8 << 20;

  private final Speller speller;
  private final Dictionary dictionary;
  private final KeyRanges ranges;
  private final KernelRun run;
  private final ListedIds listed;
  private final SortKeys sortKeys = new SortKeys();
  private final UnwritableIds unwritable = new UnwritableIds();

  TextIds(Speller speller, KeyRanges ranges, KernelRun run, ListedIds listed) {
    this.speller = speller;
    dictionary = speller.dictionary;
    this.ranges = ranges;
    this.run = run;
    this.listed = listed;
  }

  @Override
  public Output.Lines write(Output.Lines lines, long vertex) {
    if (lines instanceof VertexLines columns) {
      return columns.addVertex(vertex, this);
    } else if (lines instanceof TypedLines typed) {
      run.checkRunning();
      speller.write(vertex, typed);
      return typed;
    }
    ByteString name = find(vertex);
    return lines.add(name.array(), 0, name.length());
  }

  @Override
  public String format(long vertex) {
    return vertex == DictionaryServer.ABSENT && !dictionary.layout.numbered()
        ? "(not in the graph)"
        : find(vertex).text();
  }

  @Override
  public long hash(long vertex) {
    return dictionary.layout.numbered() ? vertex : find(vertex).hash();
  }

  @Override
  public OptionalLong parse(String id) {
    run.checkRunning();
    if (!dictionary.layout.numbered()) {
      return parseAll(List.of(Wtf8.encode(id))).getFirst();
    }
    // A list of vertices is in the order of their numbers, so a name is sought among this
    // partition's.
    run.requireOwner();
    DenseKeys own = ranges.keysOf(run.partition());
    return id.matches("[0-9]{1,19}")
        ? OptionalLong.of(Long.parseUnsignedLong(id))
        : IntStream.range(0, own.count())
            .mapToLong(own::id)
            .filter(vertex -> format(vertex).equals(id))
            .findFirst();
  }

  @Override
  public List<OptionalLong> parseAll(List<byte[]> ids) {
    run.checkRunning();
    if (dictionary.layout.numbered()) {
      return ids.stream()
          .map(id -> KeyList.parse(Row.Type.UINT64, new String(id, StandardCharsets.UTF_8)))
          .toList();
    }
    List<OptionalLong> found = new ArrayList<>();
    ValueBatch batch =
        new ValueBatch(
            (vertex, _, _) ->
                found.add(
                    vertex == DictionaryServer.ABSENT
                        ? OptionalLong.empty()
                        : OptionalLong.of(vertex)));
    ids.forEach(id -> batch.add(listed.name(id, 0, id.length), 0, 0));
    batch.flush();
    return found;
  }

  @Override
  public boolean areNamedNumbers() {
    return dictionary.layout.numbered();
  }

  @Override
  public void prefetch(long[] vertices, int count) {
    run.checkRunning();
    speller.prefetch(vertices, count);
  }

  /**
   * Visits the {@code id value} records of a split, with -1 for an id that the graph lacks. Returns
   * the split's checksum.
   */
  public int readValues(
      EdgeReader source,
      Split split,
      EdgeReader.Columns columns,
      VertexValues.WeightedVisitor visitor)
      throws IOException {
    ValueBatch batch = new ValueBatch(visitor);
    // Spaces beside a tab are part of an id that a job wrote, but no part of one among the edges.
    boolean mayBePadded = columns == EdgeReader.Columns.VALUES;
    ReadSummary read =
        source.readText(
            mayBePadded ? split : listed.withSyntax(split),
            columns,
            records -> {
              run.thread().checkAborted();
              for (int i = 0; i < records.count(); i++) {
                if (mayBePadded) {
                  batch.orElseTrimmed(
                      records.bytes(), records.sourceStarts[i], records.sourceEnds[i]);
                }
                byte[] name =
                    listed.name(records.bytes(), records.sourceStarts[i], records.sourceEnds[i]);
                batch.add(name, KeyHash.of(name, 0, name.length) >>> 11, records.weights[i]);
              }
            });
    batch.flush();
    return read.checksum();
  }

  @Override
  public void forEachValue(PublishedInput.View table, DoubleTable.Visitor visitor) {
    ValueBatch batch = new ValueBatch((id, _, value) -> visitor.visit(id, value));
    table.forEach(row -> batch.add(row.getBytes(0), 0, row.getDouble(1)));
    batch.flush();
  }

  @Override
  public byte[] save(String file, PageWriter out, LongStream ids) throws IOException {
    SavedNames.Writer writer = new SavedNames.Writer(file, out);
    for (PrimitiveIterator.OfLong unwritten = ids.iterator(); unwritten.hasNext(); ) {
      long vertex = unwritten.nextLong();
      ByteString name = speller.nameOf(vertex);
      writer.add(vertex, speller.keyOf(vertex, name));
      unwritable.add(name.array(), name.length());
    }
    return new SavedNames(dictionary.layout.numbered(), writer.finish(), dictionary.layout.form())
        .encode();
  }

  @Override
  public UnwritableIds unwritable() {
    return unwritable;
  }

  private byte[] keyOf(byte[] name) {
    return sortKeys.toKey(ByteString.of(name)).toArray();
  }

  /** The result may be overwritten by the next call. */
  private ByteString find(long vertex) {
    run.checkRunning();
    return speller.nameOf(vertex);
  }

  /** Records whose keys are looked up together. */
  private final class ValueBatch {
    private final VertexValues.WeightedVisitor visitor;
    private final List<byte[]> keys = new ArrayList<>();
    private final List<Long> hashes = new ArrayList<>();
    private final List<Double> values = new ArrayList<>();
    private int keyBytes;

    /** By the place of a key, the one to try if the graph lacks it. */
    private final Map<Integer, byte[]> respelt = new TreeMap<>();

    ValueBatch(VertexValues.WeightedVisitor visitor) {
      if (dictionary.layout.numbered()) {
        throw new BadInputException(
            "seeds and earlier results cannot be read when the list of vertices gives them names");
      }
      this.visitor = visitor;
    }

    /** If the graph lacks the next name, tries it without the spaces around it. */
    void orElseTrimmed(byte[] text, int start, int end) {
      int from = start;
      int to = end;
      while (from < to && text[from] == ' ') {
        from++;
      }
      while (from < to && text[to - 1] == ' ') {
        to--;
      }
      if (from < to && to - from < end - start) {
        respelt.put(keys.size(), sortKeys.toKey(text, from, to).toArray());
      }
    }

    void add(byte[] name, long hash, double value) {
      dictionary
          .layout
          .form()
          .otherSpellingOf(name)
          .ifPresent(host -> respelt.putIfAbsent(keys.size(), keyOf(host)));
      byte[] key = keyOf(name);
      hashes.add(hash);
      keys.add(key);
      values.add(value);
      keyBytes += Math.max(key.length, Long.SIZE);
      if (keyBytes >= KEY_BYTES_PER_BATCH) {
        flush();
      }
    }

    void flush() {
      long[] ids = dictionary.idsOf(keys);
      respelt.keySet().removeIf(place -> ids[place] != DictionaryServer.ABSENT);
      long[] others = dictionary.idsOf(List.copyOf(respelt.values()));
      int next = 0;
      for (int place : respelt.keySet()) {
        ids[place] = others[next++];
      }
      respelt.clear();
      for (int i = 0; i < ids.length; i++) {
        visitor.visit(ids[i], hashes.get(i), values.get(i));
      }
      keys.clear();
      hashes.clear();
      values.clear();
      keyBytes = 0;
    }
  }
}
